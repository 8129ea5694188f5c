# The retention deleted bases that had been repaired

**Found by** an independent tester (a model).

**Symptom.** A shared part was lost, and the next base wrote it again. When a later base failed because a shard had no leader, `--retain 168h` deleted the repaired base at an age of two minutes.

**Cause.** The record stayed `damaged` until its next scrub, up to a day later, and any failed base removed every record in that state, to make space.

**Fix.** A damaged base inside the retention is deleted only if the store has reported a lack of space, a new read still finds the damage, and an earlier base with its increments, read whole, restores the same times.
A new read alone would not do: a store can fail it falsely again. The base also stays if its parts repair an earlier one, a loss that was found while writing the tests. A base that repairs makes all unusable records due for a scrub.

**Cost.** Each such deletion reads one whole base, and the manifests of all earlier ones. The first base of a chain is no longer deleted for space.

**Tests.** `TestRepairedBaseIsNotDeleted`, `TestRepairUpdatesTheStateOfEarlierBases`, `TestDamagedBaseStaysWhileItRepairsAnEarlierOne`, `TestDamagedBaseStaysUnlessAnEarlierOneRestoresItsTimes`.
In `TestRetentionPlan`, the failed base of two cases is now also a full location.
