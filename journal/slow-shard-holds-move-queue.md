# Large moves to a slow shard fail other moves (open)

**Found by** an independent tester (a model) of [the budget for large moves](large-move-budget.md), which caused it.

**Symptom.** Two clients kept moving containers of 2.2 MB to a shard whose links had a delay of 75 ms. Of 200 moves of 80 KB within the healthy shard, through the same node, 35 and 36 committed in two runs.
The others got code 201. Before the budget, all did.

**Cause.** The slow move's reservation takes the healthy shard's whole budget, so every move above 64 KiB enters the node's queue, which runs one move at a time for all shards.

**Why the budget stays.** Without it, a burst of large moves took a node with a limit of 1 GiB to 7.4 GiB, and none of them committed. Code 201 can be retried.

**Not tried.** A budget for each peer shard, or a refusal that carries the move's size, so that the node can run small ones concurrently.

**Test.** `TestKnownIssueSlowLargeMoveFailsUnrelatedOnes`.
