# A rack that was cut off passed health checks

**Found by** an independent tester (a model) of network faults.

**How it showed.** A rack of two nodes was cut off for 30 s, in a cluster of four nodes, or of six while a replica moved within that rack. Both nodes answered `/healthz` with 200. Their clients waited 31 s and lost sessions.
An idle node that was cut off also passed health checks for a moment every 5 s.

**Causes.** Isolation required a strict minority of the nodes. The old and the new host of one replica counted as two of three. The search for a path to an unused node ended after 5 s, and that node then no longer counted as unreachable.

**Fix.** A node is also isolated if the nodes that are known to be unreachable leave no shard a majority, whatever their number. The placement and the present members are counted separately. Unreachable nodes
are probed for as long as one that is in use is among them.

**Cost.** When no shard at all has a majority, the surviving nodes of any cluster fail health checks and refuse new streams, as the survivor of three nodes always did.

**Limit.** A node that reaches most of the nodes that it uses notices only once it has tried the hosts of every shard. With relays and many nodes on a machine that takes longer than 300 ms:
`TestKnownIssueNodeOfALargeMachineNoticesIsolationLate`.

**Tests.** `TestIsolationDependsOnlyOnTheMajoritiesOfShards` and `TestCutOffNodeStaysInTheMinorityWhileItUsesOneLink`.
