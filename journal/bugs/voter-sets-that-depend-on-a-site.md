# A change of the replicas made a shard depend on one site

**Found by** an independent tester (a model), at 57a4dd7e: the first two rows, and the fifth as a lead. The others came from the test below, or from reading.

**Symptom.** In three sites, the loss of one during `placement replicas 5`, or after `placement replicas 3`, took a shard's majority.

| Step | Cause | Fix |
|---|---|---|
| Growth | The first learner that was ready became a fourth voter, and one site had two of four | A voter set grows only to an odd size. An even one tolerates no more failures anyway, so the replica layer still knows no sites |
| Reduction | It ranked `IsCurrent` first. That is one sample, and often false for a healthy follower under load | The sites rank first, and the reduction waits for those replicas. Only if no choice survives each site, as when one is dead, does it take the current ones at once |
| A move while a new count waits | The limit for a site came from the policy's count. A group that still had five replicas was judged as three, and moved to x, x, x, y, z | The limit comes from the placement's own size |
| A drain or a growth while the right site's other node restarts | The planner took the best node that was up | It waits until that node is back or dead. The replacement of a lost voter does not wait |
| Formation | The topology group's voters are the first nodes that joined | With three sites, the shards are placed only after that group has moved |
| The warning | It skipped a group whose voters were not its placement | It judges both voter sets of a joint configuration |

**A regression that was avoided.** Without a fourth voter, a growth in which one voter and one learner die leaves two live voters and a learner. A reduction would have waited for three current voters for ever.
It now keeps that learner, as a move does. A reduction also no longer waits for a move whose target is dead, which was a hang of its own (found by the same tester).

**Wrong guess.** I took the first two rows and the fourth for all of it. The new test then failed 15 of 30 seeds on the third, which the waiting reduction had made more frequent.

**An independent tester (a model) broke that fix in three ways.** The first two had one cause: the reduction chose among the placement, and not among the voters.

| Find | Fix |
|---|---|
| It kept a learner for its site and waited for its promotion, which waited for a second learner that was dead | The reduction chooses among the voters that are not lost, and takes a learner only if those are too few |
| It dropped a site's only voter, which was the source of a stalled move | That voter is a candidate too |
| A merge moved a shard of three replicas toward one that still had five, and so to y, z, z | A merge waits for equal counts, and makes no sound shard depend on a site. The upper shard may move for its sites meanwhile (`TestMergeMovesNoSecondReplicaIntoASite`) |

**Cost.** A growth gains its voters when the slower of two copies ends. With sites, a reduction or a drain can wait for up to `--dead-node-timeout` for a node that is down. A formation takes one move longer if its first three nodes share a site.

**Tests.** `TestNoVoterSetDependsOnASite` runs real agents and replicas in simulated time through changes of the count, drains and restarts, and checks each leader's voter sets after every event. The old code failed 12 of 12 seeds, and the new one passes 80.
`TestShardsArePlacedOnlyOnceTheTopologyGroupSurvivesEachSite` and `TestReductionChoosesItsReplicas` have the single cases. The simulator now fails any growth to an even voter set, and counts a cluster as healthy only with the present policy's count.
It did not check the sites at first, since its faults kill nodes for good, after which two replicas may rightly share one.

**The simulator's checks.** It now checks each joint configuration. The new voter set must have exactly the size of a placement, unless it only removes a lost voter or completes the set that this leaves.
It must not begin to depend on a site, if the nodes that were never drained or full allow a set that does not. Seeds with a dead node timeout of 1 s are exempt, since any node may then count as dead.
1,000 `replica` seeds and 800 `ledger` seeds passed, the latter with 209 observed changes that the sites' check applied to. `shrink-the-voters-in-a-move` is caught by `replica` seed 64, and `allow-a-majority-in-one-site` by `ledger` seed 203.
