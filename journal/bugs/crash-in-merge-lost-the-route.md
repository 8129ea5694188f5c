# After a crash of all nodes in a merge, the merged accounts were unreachable

**Found by** an independent tester (a model), who killed all nodes within a second of a merge's start, and restarted them without a majority of the topology group.
Actions timed out although the new shard had all its replicas, and the status listed the frozen parents.

**Cause.** The topology cache is written at most once a second, and the plan of the merge had just used that write. No restarted node knew the new slot map.

**Fix.** Each node caches a started merge at once, and a parent's leader proposes the merge only once its own cache has it. The other nodes learn it from that one, also without a topology leader.
Sending the slot map with a frozen parent's refusal would also work, but changes the protocol and leaves the status wrong.

**Cost.** One more write of the cache for each merge. A leader that cannot write its cache [delays the merge by 5 s](unwritable-cache-hung-a-merge.md), and the shards serve meanwhile.

**Tests.** `TestStartedMergeIsCachedWithoutDelay` and `TestMergeIsProposedOnlyOnceItIsCached`.
