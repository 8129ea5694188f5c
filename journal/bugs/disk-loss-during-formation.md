# A disk lost in a cluster's first second

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The shards committed, but the topology group had no majority, so no node could ever join.

**Cause.** The topology group grew from one voter to three through two, and the shards started meanwhile.

**Fix.** No group grows to two voters: both learners are promoted in one joint change. The shards are placed only when the topology group has all its voters and a quorum has stored that.
The first node is the whole cluster until then, so the loss of its disk still ends a cluster that has no shard and no data yet.

**Cost.** The shards start after the topology group has grown, no longer alongside.

**Tests.** `TestNewClusterReplacesADiskThatIsLostAtAnyTime` and `TestGrowingGroupSurvivesTheLossOfANewNodeAtAnyStep`.
