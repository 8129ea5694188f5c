# A node went on after a failed fsync in a split, a merge or a backup

**Found by** an independent tester (a model), who failed the syncs of one path at a time. No data was lost.

**Cause.** Each caller had its own policy. The segment copy of a split dropped the error, a merge logged it and retried, and a backup passed it to the command. By reading, so did filter copies,
the fetch of deferred history and the identity file in a rotation.

**Fix.** `diskio.CheckedFS` stops the node at any failed sync other than for lack of space, and at `EIO` or `EROFS` from any other modification, whatever the caller does with the error.
The fetch and the rotation do not write through it, and check their syncs themselves. No test injects an error into those two.

**Cost.** A node whose disk fails only such work now exits. A merge still retries other errors, such as a denied permission, and the status names them.

**Test.** `TestFailedModificationIsReportedUnlessTheDiskIsFull`.
