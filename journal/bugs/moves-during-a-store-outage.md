# Moving all replicas during a store outage left a gap in the backup

**Found by** an independent tester (a model) of the backup tools, as an untried lead.

**Symptom.** While the bucket of `backup --follow` was down, three nodes joined and the first three were drained. No node failed, but the command logged a gap, and 17 s could not be restored.
A loss of the cluster before the next base would have cost everything since the outage began. The backup claimed no more than it had: `restore --until` named the gap, and the new base had every action.

**Cause.** A new replica's log starts at its snapshot, and a node forgot a removed replica's entries at once, although its write-ahead log still held them.

**Fix.** The host keeps the index of a removed replica's committed entries in memory, and retains their segments for a reader within the same limits as a member's. If the leader's log starts too late, the command asks every node.
The last entry of an increment with cuts is still read from, or verified by, a present replica, so a former one cannot hide that the others were started from an earlier copy.

On real processes the backup then had no gap after drains under load, on an idle cluster, there and back, with splits in between, and with about 230 MiB of further log (one run each).

Delaying the move until the backup has caught up was not built: a bucket's outage would then block the drain of a failing machine.

**Cost.** A drained node keeps up to 4 GiB of log while the backup is behind, unless its disk is full. Before it logs a gap, the command makes one call to every node for each affected shard and attempt.

**Limit.** The entries end with the node's process. If every node that had them is stopped or restarted first, the command logs a gap and takes a new base, as before.

**Tests.** `TestContinuousBackupResumesAfterAllReplicasHaveMoved` and `TestRemovedReplicaKeepsEntriesForAReader` fail without the fix. `TestLogOfARemovedReplicaMustJoinThatOfAPresentOne` covers the verification.
