# SIGTERM ended the archive's calls before the handover

**Found by** a developer (a model), by reading. Six stops under repeats of old requests did not show it, since that script looked only at exit statuses.

**Symptom.** While a leader stopped, its queries of archived history failed with code 200: 141 of 4,799 in four stops of real processes. By reading, a replica that had to read the archive on its apply queue would have ended the node before its handover.

**Cause.** The archive's client used the context that the signal ends.

**Fix.** It does so only until the node has started, so that a start which waits for the archive can still be interrupted. Afterwards it ends with the handover. In the same run, none of 3,541 queries failed.

**Cost.** With a hung archive, a stop may use the 2.5 s for which it waits for accepted calls.

**Test.** `TestSignalEndsTheArchivesCallsOnlyBeforeTheNodeHasStarted`.
