# The split of a saturated shard took 13 to 20 s

**Found by** a benchmark of a burst: `peak` with two shards at more than their capacity. The shard that needed a split most got it last, and then paused for 400 ms.

**Cause.** A checkpoint's steps share the apply queue with the entries, and got one turn of about 1 ms for each entry or batch. Each of the three checkpoints before a split took 4 s, so none was shorter than the one before.

**Fix.** While a replica prepares a split, its checkpoint runs after each entry for as long as that took. Doing so in the checkpoint's own task was rejected: on a follower that task waits behind a whole batch.

**Cost.** A saturated shard executes at half its speed while the rows are written, for about half a second in all. [The design](../design/bursts.md#the-checkpoints-of-a-saturated-shard) has the figures.

**Test.** `TestCheckpointBeforeASplitAdvancesWithEachEntry` fails without the fix.
