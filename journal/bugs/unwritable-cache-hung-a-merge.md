# One node that could not write its topology cache hung a merge

**Found by** an independent tester (a model), who failed the creation of the cache file on a parent's leader. The merge started, never ended and could not be cancelled.

**Cause.** Since [the fix of the lost route](crash-in-merge-lost-the-route.md), a parent's leader waited for its own cache without a timeout.

**Fix.** It waits at most 5 s, which also covers a write that hangs. The other nodes cache the merge at once, and the new shard needs a majority of its nodes, so one with the route is among them.
A transfer of the leadership was rejected: the placement moves it back, and the merge would still hang if no node could write.

**Cost.** If a majority of the shard's nodes cannot write their caches, and all nodes then crash, the merged accounts may be unreachable until the topology group has a majority. No data is at risk.

**Test.** `TestMergeIsProposedAlthoughTheLeadersCannotCacheIt`.
