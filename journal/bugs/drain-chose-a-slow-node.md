# A drain gave replicas to a slow node

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** The status named a node as slow, and a drain moved two replicas to it although each had a healthy target.

**Cause.** Only the moves for load and for a site asked for a healthy target. A repair must take any, and so never looked.

**Fix.** Among the nodes in equally good sites, a slow one is the last choice of every move and growth. `IsHealthy` would have been the wrong test: it is false for a node that has just joined, which is the usual target of a drain.

**Test.** `TestDrainGivesASlowNodeAReplicaOnlyIfNoOtherCanTakeIt`.
