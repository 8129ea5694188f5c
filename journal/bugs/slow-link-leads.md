# Three leads on slow links, slow disks and a warning

**Found by** independent testers (models) of the cluster, as leads. Each was run on real processes of 1cea64f, on one machine. No code was changed.

**A step to round trips of 500 ms: not reproduced.** In one run of 60 s with 3 nodes, 3 shards and one client for each shard, no group changed its leader, and no shard went 1.7 s without an acknowledged action.
One follower of the topology group had no leader for 19 ms, within one term. Heavy load was not tried.

**`keepFasterLeaders` omits the topology group: leadership did not return to the slow disk.** In one run of 25 s, the syncs of that group's leader took 488 ms, and the others' 85 to 87 ms. The shard's leadership left that node and did not return.
The node kept the leadership of the topology group. The case without a leader of the topology group was not run.

**"Shard commits nothing" during a drain is brief.** The leader lost a table, a follower's node was drained, and `status` ran about 720 times in 20 s. In three runs, 4, 7 and 3 responses had the warning, all in the first 3 s, and each drain succeeded.
By reading, `isStalled` reports a new leader until it has applied its first entry. A drain of the damaged node itself was not run.
