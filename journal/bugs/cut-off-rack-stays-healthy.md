# A rack that was cut off passed health checks

**Found by** an independent tester (a model) of network faults.

**How it showed.** A rack of two nodes was cut off for 30 s, in a cluster of four nodes, or of six while a replica moved within that rack. Both nodes answered `/healthz` with 200. Their clients waited 31 s and lost sessions.
An idle node that was cut off also passed health checks for a moment every 5 s.

**Causes.** Isolation required a strict minority of the nodes. The old and the new host of one replica counted as two of three. The search for a path to an unused node ended after 5 s, and that node then no longer counted as unreachable.

**Fix.** A node is also isolated if the nodes that are known to be unreachable leave no shard a majority, whatever their number. The placement and the present members are counted separately. Unreachable nodes
are probed for as long as one that is in use is among them.

**Cost.** When no shard at all has a majority, the surviving nodes of any cluster fail health checks and refuse new streams, as the survivor of three nodes always did.

**Tests.** `TestIsolationDependsOnlyOnTheMajoritiesOfShards` and `TestCutOffNodeStaysInTheMinorityWhileItUsesOneLink`.

## A machine with many nodes noticed late

**Found by** the work above, and then listed as a known issue (K62).

**How it showed.** 72 nodes ran as three machines, with 25 reads a second on each node of the first, and the processes of the other two were paused. The first machine's nodes failed health checks after 0.9 to 2.6 s, with a median of 2.1 s.

**Cause.** A node counts a host that it has never tried as unreachable only while it is in the minority of its peers. With relays, most of those are on its own machine.

**Fix.** A node is also in the minority if it reaches no node outside its rack, and has failed to reach two other racks. The median is now 0.4 s on the same busy machine, and the slowest node took 1.2 s.
With only one machine paused, no node of the first failed a check in 8 s, before or after. Probing the hosts of all shards was rejected: it needs a second round of 300 ms, and every death of a node would make its peers dial others.

**A regression of that fix.** An independent tester (a model) killed two replicas of one shard among 72 nodes. The third replica's node used no other node outside its rack, and failed a third to a half of its health checks
for the 15 s observed: the search for a detour reached another rack only now and then, and that answer counted for a second. The node now probes up to eight nodes of other racks once two racks' links are overdue, and again
before the last answer is too old. The rule also applies only above 64 nodes. The tester's case then passed, and the cut-off machine was noticed as fast as before. Requiring every known peer of another rack to be unreachable was rejected: those
may be just the two dead ones.

**Two lost racks of five.** Another such tester killed two racks among 70 nodes. The eight probed nodes were all in those, so five survivors failed nearly every health check for 30 s. 57a4dd7e failed one of two such runs too.
The probes now spread over all other racks: `TestNodeIsNeverIsolatedByTheLossOfTwoRacksOfFive`. In two runs of the tester's case at a load average of 130, survivors still failed up to 13 of 114 checks.

**Cost.** While links to two other racks are overdue, each tick of 50 ms looks up the racks of the peers, and a node with no other contact there dials up to eight nodes and probes them twice a second.
If those dials take over 200 ms, it fails health checks until one answers.

**What remains.** A node whose peers outside its machine are all in one rack notices as late as before: `TestKnownIssueNodeThatUsesOneOtherRackNoticesIsolationLate`.

**Tests.** `TestNodeOfALargeMachineNoticesItsIsolation`, which was the test of the known issue and now also gives the nodes their racks, `TestNodeOfALargeMachineIsNotIsolatedByTheLossOfAnother`, and `TestNodeIsNeverIsolatedByTheLossOfTwoNodesOfOtherRacks` for the regression.
