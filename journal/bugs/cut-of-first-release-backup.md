# The cut of a first release's backup could be too high

**Found by** the author (a model) of [the design of restores](../design/restore-lineage.md), by reasoning.

**Symptom.** The feed could accept a position after a transaction that the backup lacks. No run showed it.

**Cause.** Those backups did not advance the clocks of idle shards, so the restore took the backup's time as their cut. An entry in flight, or a clock offset, can put a lost transaction before that.

**Fix.** An entry of version 4 takes the shard's closed timestamp alone. A position that a consumer reached before the backup is never above it, because a feed advances every shard's clock.

**Cost.** A consumer that read on after such a backup may have to discard and read again more than was lost.

**Tests.** `TestCutOfAnIdleShardIsNotEstimated`.
