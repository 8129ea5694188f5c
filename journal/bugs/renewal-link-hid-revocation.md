# `OnRevoked` did not run while reads kept the link busy

**Found by** an independent tester (a model) of [the renewal link](session-aborted-large-response.md), which caused it.

**Symptom.** With 8 reads of 1 MB in flight at 1.5 MB/s, a replaced session had no `OnRevoked` and a nil `Err` after 60 s.

**Cause.** The SDK discarded code 301 from the renewal link, and the answer on the first connection always came after the renewal's deadline.

**Fix.** Any code but 2xx ends a renewal, on either connection.

**Cost.** None.

**Test.** `TestRenewalLinkReportsRevocation` fails without the fix. On real processes `OnRevoked` now runs after 0.6 s.
