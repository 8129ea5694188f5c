# Unreadable manifests delay a backup's start (open)

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** After a restart with 8 manifests and the last increment unreadable, the command stored nothing for over 130 s.

**Cause.** `findClusterID` spends 30 s on each manifest before it tries an increment.

**Fix.** None was tried.

**Test.** `TestKnownIssueStartingBackupWaitsForEachUnreadableManifest`.
