# A move that waited for a lost shard held a healthy shard's move budget

**Found by** an independent tester (a model) of [the budget for large moves](large-move-budget.md), as a regression of 48f79c4.

**How it showed.** A move of 2.2 MB was handed off to a shard as it lost its majority. Clients then sent 200 moves of 80 KB a second between unrelated accounts of the healthy shard.
938 of 2,400 committed and the rest got code 201, with a median latency of 2.5 s.

**Cause.** `moveBudget.heldBytes` counts all reservations, and that one lasts for the outage. So every move above 64 KiB went through the gateway's serial queue.

**Fix.** If a move exceeds its limit while a peer is silent, and needs no silent shard itself, the shard evaluates it again without the bytes of the reservations that await a silent shard.
That uses only replicated state, so no format changed. A count for each peer was not built: it would multiply the bound of a healthy cluster by the number of peers.

**Measured** on six node processes, on a machine with other heavy load. In two runs all 2,400 committed, with medians of 103 and 76 ms. 1cea64f, which has no budget, had 80 ms beside the second.
In an earlier run beside builds and another cluster, 2,327 committed and 73 got code 201, with a median of 163 ms.

**Cost.** While a peer is silent, a move above its limit visits every reservation of the shard, and may be evaluated twice. The blocked bytes are in addition to the 2 MiB.

**Test.** `TestMoveThatAwaitsALostShardLeavesTheBudgetToOthers`.
