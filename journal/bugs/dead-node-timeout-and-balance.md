# The dead-node timeout, and replica counts two apart

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With a timeout of 20 s and an election of the topology group every 15 s, nothing was rebuilt after 95 s. After a join, seven nodes kept 6, 5, 5, 5, 6, 5 and 4 replicas.

**Causes.** Each controller counted silence from its own start. The balancer tried only direct moves, all of which the racks forbade.

**Fix.** The controller records a node's silence in the topology, once after its start and at each sixteenth of the timeout, and its successor continues from there. Time without a controller does not count.
When no direct move exists and no replica is being copied, a breadth-first search finds a chain of moves of distinct shards. The tester's cases now rebuild after 22 s, and end with 5 or 6 replicas on each node.

**Cost.** A node record has the field `silence_ms`, and an outage causes about 16 more versions of the topology. A chain copies one replica for each of its moves.

**Tests.** `TestElectionsOfTheTopologyGroupDoNotRestartTheDeadNodeTimeout`, `TestSilenceOfANodeThatHasReturnedIsForgotten` and `TestReplicaCountsBecomeEvenWhereOnlyAChainOfMovesCanDoIt`.
