# A truncated first upload ended a continuous backup

**Found by** a model, as an untried lead after [the fix for a timeout](first-write-of-a-continuous-backup.md).

**How it showed.** A test store answered the first upload with status 400 and `IncompleteBody`, once. `backup --follow` exited with status 1.

**Cause.** Every status 400 but `RequestTimeout` counted as a wrong configuration.

**Fix.** The codes for a request that was truncated, damaged in transit or throttled count as an outage, also in a restore's listings. The same run then completes its base. A status 400 with any other code is still a refusal.

**Cost.** A link that damages every upload gives warnings instead of an exit.

**Test.** `TestFirstWriteIsRepeatedUnlessItIsRefused` fails without the fix.
