# Opening a replica needed the archive

**Found by** two independent testers (models), of replication and of backups. With `--archive-redundant` and a small `--archive-local-size`, a node exited at every start, even with a
healthy archive, and a split during an outage of the archive stopped all nodes.

**Cause.** An open rebuilds the memtable from the pages that no run covers, and from 256 pages before them. The archive deleted those segments. The ninth concurrent read of the
archive fails at once, and every error of an open stopped the node.

**Fix.** A segment is deleted only when a run of the confirmed state covers it. So that the local size still holds, the memtable is written as a run when its first segment is due.
The 256 earlier pages are read only if they are local: the first local page stands in for the rest, which can only mark more records as late. A directory that an earlier release
left without those segments waits for the archive instead of stopping the node.

A directory archive also accepted an object that another process had renamed but not synced, and did not sync deletions or a subdirectory that it had not created itself. It now syncs all three. No test covers those syncs.

**Cost.** With a small local size, smaller runs and more merges. One more sync for each deleted object of a directory archive.

**Tests.** `TestOpenDoesNotNeedTheArchive` and `TestOpenWaitsForSegmentsThatAreOnlyInTheArchive` fail on a3c38c8.
