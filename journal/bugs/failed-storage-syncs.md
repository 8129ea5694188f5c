# Failed syncs of a snapshot and of a receipt were only logged

**Found by** an independent tester (a model) of replication and storage, who injected `EIO` with strace. The node downloaded the snapshot again in a loop, or went on archiving.

**Cause.** Both paths treated every error as one to retry. A receipt's errors were mixed with those of the archive, which must be retried.

**Fix.** A failed write or sync of either stops the node, unless the cause is a lack of space, descriptors or memory. Those are retried from the start, in new files.

**Cost.** None measured.

**Tests.** `TestFailedSyncOfASnapshotStopsTheNode` and `TestFailedSyncOfAReceiptStopsTheNode`.
