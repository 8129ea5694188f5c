# A failed fsync of `topology` or `lineages` was only logged

**Found by** an independent tester (a model) of replication.

**How it showed.** After EIO from either file's fsync, the node went on, and accepted a peer whose lineage it had not stored.

**Cause.** Both writers treated every error like a full disk.

**Fix.** A failed fsync of the file or its directory stops the node, unless the disk is full. Other errors are repeated.

**Cost.** None.

**Tests.** `TestFailedSyncOfTheCacheStopsTheNode`, `TestFailedSyncOfTheLineagesStopsTheNode`.

## The sync before a deleted file's truncation

Another independent tester (a model) failed that sync of a directory with EIO, a second after a merge. The node went on and logged nothing. No loss followed in its runs.
The release of deleted files lies below the layer that applies the policy for disk errors, and took the error only as a reason not to truncate. It now syncs through that layer, and the tester's node exits.
`TestFailedSyncBeforeATruncationIsReported` fails without that.
