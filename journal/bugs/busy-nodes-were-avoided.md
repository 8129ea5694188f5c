# Half of the nodes were avoided as slow while the rest saturated

**Found by** benchmarks of a burst. On twelve machines with steal time, six were avoided. The other six had all 48 leaders and committed 434,000 of 600,000 actions/s, with 2.4 cores idle on the mean machine. With all verdicts disabled it was 534,000.
On one machine, the follower of a saturated shard was named for an apply delay of 319 ms.

**Causes.**

1. Nothing asked whether the peers could do a slow node's work. Steal time counted even if all were busy.
2. A node was busy only by its cores. A shard saturates with idle cores, and its followers then lag.
3. Followers apply an import in long batches. That gave over 30 verdicts in three minutes, whose holds grew to 144 s and outlasted the import.

**Fix.** A node's report has its utilization, and whether it leads saturated or importing shards. Earlier releases ignore both. The second suspends the apply delay of its peers. By the first, a node is *needed* from 60% on its peers, or 75% while they
have its work, and for 36 s more, since its return lowers that figure. A needed node is slow only with four times a signal's usual excess, and otherwise returns. A verdict that began while it was needed keeps its hold: a node that lacks CPU looks well
without load, and would alternate every two seconds. Probation also ends if more than a third of a node and its peers are avoided.

Ignoring the apply delay beside any busy peer was tried first. An existing test rightly requires a verdict on a stalled node beside peers that are busy by their cores, so the report got a field of its own. Returning the least slow node first was not built.

**Cost.** Above 60%, the calls of a node with a third of steal time or syncs of up to 60 ms are delayed, where avoiding it had [lowered the p99](../design/stable-verdicts.md#steal-time) of a cluster that had the capacity.
A node whose apply queues alone are slow gets no verdict during an import or beside saturated shards. The thresholds are estimates. `slow-node --scale 0.2` still left its three faults after 1.0, 0.8 and 2.1 s, and its import gave no verdict, in one run.

**Tests.** `TestMildlySlowNodeIsAvoidedOnlyWhileItsPeersHaveCapacity`, `TestFollowerOfBusyShardsIsNotSlowForItsApplyDelay`, `TestNeededNodeWhoseSevereDelaysEndWithItsLoadKeepsItsHold` and `TestNodeOnProbationReturnsIfMoreThanAThirdAreAvoided`
each fail without their rule. `TestSeverelySlowNodeIsAvoidedBesideSaturatedPeers` guards the other side.
