# A node whose disk had recovered got no replica

**Found by** an independent tester (a model) of the backup tools, in a check of [the fix for hung disks](moves-blocked-by-disks.md).

**How it showed.** A node whose syncs had blocked for 15 s during its drain reported 3.5 s after its activation, and got no replica in 75 s. That is so in a3c38c8 too.
Since that fix, a spare node also counted as hung after a stall of 900 s, and the drain of another node was refused.

**Cause.** The moving average of the sync latency changed only when a write completed, and a node without replicas writes almost nothing.

**Fix.** The average is reset after 10 s in which no write has waited. A node with a replica of a working shard logs four ticks a second, so it keeps its average. The first run then gives the node a replica.

**Cost.** A spare node whose disk is still slow can get a replica, as it can after a restart. It then counts as slow again.

**Test.** `TestSyncLatencyOfAnIdleNodeExpires` fails without the fix.
