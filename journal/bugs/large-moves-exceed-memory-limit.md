# Large moves through several nodes exceed the memory limit

**Found by** the measurements for [moves to a slow shard](slow-shard-holds-move-queue.md).

**Symptom.** 24 concurrent moves of 22 MB through three nodes, from each of three shards to the next, took a node with `--memory-limit 1GiB` to 2,826 and 2,538 MiB in two runs,
at a load average of 70 to 105. All committed. [An earlier measurement](large-move-budget.md) of other moves peaked at 1,535 MiB.

**Cause.** By reading: each node's queue submits one move without a size limit, whatever the other nodes run. No shard refuses it, and its copies on the replicas are charged to no budget.
The heap was not profiled, so how much of the peak this explains is unknown.

**Considered, not built.** One queue for the cluster changes the protocol between nodes. A refusal by the shards [caused a livelock](large-move-budget.md).

**Test.** `TestKnownIssueConcurrentLargeMovesGrowWithTheNodeCount` shows the gateways' part, with scripted shards. It does not measure memory.

**Later.** [The tree of reservations](../design/reservation-tree.md) replaced this mechanism, and has the current tests and figures.
