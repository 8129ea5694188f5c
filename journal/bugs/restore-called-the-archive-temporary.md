# `restore` told the operator to keep a redundant archive only for a while

**Found by** an independent tester (a model).

**Symptom.** For old history in the redundant archive, it printed "Keep it until `meridian status` no longer says so". The restored cluster needs that archive for good.

**Cause.** One sentence served for the backup's location and for the archive.

**Fix.** The archive has its own sentence. **Cost.** None.

**Test.** `TestRestoreCallsOnlyTheBackupLocationTemporary`.
