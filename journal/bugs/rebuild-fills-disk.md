# A rebuild filled the disk and never ended

**Found by** two independent testers (models), of operations and of replication. A snapshot left under 128 MiB free, so all the node's replicas stopped accepting entries. The new replica never
became a voter, so the damaged copy was never deleted. With another node dead, shards stopped.

**Cause.** The receiver checked only that the disk was not full yet, and the controller never replaced a target that was alive.

**Fix.** A download starts only if it fits above the reserve, together with the rest of the other downloads. One that replaces a directory may use half the reserve until that is deleted. If it does not fit,
the damaged copy is deleted first, since the leader has just verified its own. If it still does not fit, the node reports that: the controller moves the replica, gives the node no other for
10 minutes or until there is space, and `status` warns. Files that were set aside are also deleted when their replacement is open and the disk is full, which ends the state that an earlier release left.

**Cost.** With no other rack, the replica waits, and its leader exports a new snapshot every 10 s.

**Tests.** `TestSnapshotThatDoesNotFitIsRefused`, `TestDamagedReplicaIsRebuiltInItsOwnSpace`, `TestFilesThatWereSetAsideDoNotKeepTheDiskFull` and `TestReplicaThatDoesNotFitMovesToANodeWithSpace`.
