# Unreadable manifests delay a backup's start

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** After a restart with 8 manifests and the last increment unreadable, the command stored nothing for over 130 s.

**Cause.** `findClusterID` spent 30 s on each manifest before it tried an increment.

**Fix.** It reads each object once, and goes on to the next if that fails or is in cold storage. Without an ID the command still neither writes nor prunes.
With real processes, a mock bucket and about 7 such manifests, the new base was complete after 94 s, and before the fix not within 130 s (one run each).
The newest manifest and the last increment still get 30 s each, since the chain needs them.

**Cost.** If every read of that search fails, the retention waits for its next turn instead of repeating them.

**Test.** `TestClusterIDSearchDoesNotWaitForUnreadableManifests` fails without the fix.
