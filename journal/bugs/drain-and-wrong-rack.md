# A drain without a target, and a wrong rack

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one of four racks dead, a drain was accepted and never returned, and the dead node could then not be removed. A third node that had started in the second node's rack could
be neither restarted in its own, nor removed, nor replaced.

**Causes.** The check of a drain counted the racks of dead nodes, and refused every removal in a cluster with too few racks, even one that cost no rack. A join compared its rack with that of the node that it replaces.

**Fix.** A node that holds replicas may leave if another node of its rack can take them, or enough other racks can. A node that is down or has a full disk cannot; unless it is dead, the refusal is retried until the
request's timeout. A node that adds no rack, or is down and empty, may always leave. A join ignores its predecessor's rack. If a drain loses its target later, `status` says so, and the waiting command prints that.

**Cost.** A drain that would have finished once a node was back is now refused while that node is down.

**Tests.** `TestDrainIsRefusedIfOnlyARackThatIsDownCouldTakeTheReplicas`, `TestDrainThatLosesItsTargetIsReportedAndDoesNotBlockARemoval`, `TestNodeWithAWrongRackCanBeReplaced` and
`TestMachineOfAThreeNodeClusterCanMoveToAnotherRack`.
