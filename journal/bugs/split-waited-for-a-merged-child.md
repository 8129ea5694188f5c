# `SplitShard` waited for ever if its child was merged first

**Found by** an independent tester (a model), by reading. It was not reproduced on processes.

**Cause.** The call waited for the child's record in the node's topology. A node that learned of the split and of the merge together never had it.

**Fix.** A retired shard also counts as created.

**Test.** `TestMergedShardCountsAsCreated`.
