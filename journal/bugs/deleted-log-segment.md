# A deleted segment of the write-ahead log stopped the node

**Found by** a model, and reproduced on three nodes: one's first three segments were deleted between two bursts of actions. It later exited with `rename ...: no such file or directory`.

**Cause.** Every error of recycling a released segment was fatal, although nothing needs such a file.

**Fix.** A missing one is skipped. In the same run the node went on, and a later restart kept its log.

A deleted spare had a second flaw. The writer's open created it again without syncing the directory, so a power loss could remove its acknowledged records, and the log then counted as corrupt. The open of an empty segment now syncs the directory.

**Cost.** None in normal operation. As before, a start before the deleted segment has been released finds a gap, and treats the log as corrupt.

**Tests.** `TestDeletedSegmentIsReleasedWithoutAnError` and `TestRecordsInADeletedSpareSurviveAPowerLoss` fail without the fix.
