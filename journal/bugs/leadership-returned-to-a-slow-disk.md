# Leadership kept returning to a slow disk

**Found by** an independent tester (a model) of the cluster, with one shard on seven nodes.

**How it showed.** A leader with a slow disk transferred its leadership, and got it back a few seconds later, again and again. The table has the transfers in one run of real processes with one shard and no clients.
`strace` delayed the syncs of all nodes, and after 14 s those of the leader by more, for 45 s.

| nodes | delay of the leader | of the others | transfers before | after |
|---|---|---|---|---|
| 7 | 120 ms | 0 | 2 | 1 |
| 7 | 200 ms | 25 ms | 14 | 1 |
| 3 | 200 ms | 25 ms | 3 | 1 |
| 3 | 200 ms | 55 ms | 13 | 1 |

**Cause.** The replica gives up the leadership by itself, but the controller kept it as the preferred leader, for two reasons:

- Nodes without a shard write almost nothing and report a sync time of 0. With four of seven, the median was 0, so every disk above 20 ms counted as slow, and no replica could replace the preferred leader.
- A disk within four times the median never counts as slow, although its leader leaves from 50 ms.

**Fix.** The median is that of the nodes that hold a shard. If the preferred leader's sync time is above 50 ms, and 20 ms above the actual leader's, the controller prefers the actual one. It moves no leader to such a node for balance.

**Cost.** Leaders stay uneven while a disk is that much slower. If most nodes with shards have slow disks, none counts as slow, however many spare nodes there are.

**Limit.** The controller makes this choice, so the transfers continue while the topology group has no leader, up to 16 s apart.

**Tests.** `TestNodesWithoutShardsDoNotLowerTheMedianSyncLatency` and `TestLeadershipDoesNotReturnToASlowerDisk` fail without the fix.

## All replicas of a shard counted as slow

**Found by** another independent tester (a model) of the cluster, with two shards on six nodes under light load.

**How it showed.** With the syncs of one shard's leader delayed by 250 ms and those of its followers by 50 ms, leadership returned to the slowest disk 6 times in 45 s.

**Cause.** The other shard's nodes set the median, so all three disks counted as slow. The fix above preferred the actual leader only if that was healthy.

**Fix.** If the preferred leader cannot lead and no healthy replica can replace it, the faster actual leader need only be active and have a writable disk. Leadership then returned 0 times, also with 200 and 25 ms (one run each).

**Cost.** None known.

**Limit.** The controller chooses only the shards' preferred leaders, not the topology group's. By the code, a slower disk that counts as healthy can also stay preferred while the actual leader is unhealthy, as for 10 s after its restart.

**Test.** `TestLeadershipDoesNotReturnToTheSlowestOfSlowDisks` fails without the fix.
