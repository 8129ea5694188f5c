# The dead target of a drain blocked other rebuilds

**Found by** an independent tester (a model) of the cluster.

**How it showed.** A drain's target died, and then a node of another rack. Its replicas were never rebuilt, although that rack had a spare node.

**Cause.** A group moves one replica at a time. The incoming replica had no other target, so its move never ended.

**Fix.** If a move cannot end, because its target is dead or lacks space, and a dead node's replica could move, the placement returns to the voter that
still has the replica. The drain resumes once it has a target.

**Cost.** What the cancelled move had copied is copied again.

**Test.** `TestDeadTargetOfADrainDoesNotBlockTheRebuildOfAnotherNode`.
