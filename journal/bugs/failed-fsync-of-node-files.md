# A failed fsync of `topology` or `lineages` was only logged

**Found by** an independent tester (a model) of replication.

**How it showed.** After EIO from either file's fsync, the node went on, and accepted a peer whose lineage it had not stored.

**Cause.** Both writers treated every error like a full disk.

**Fix.** A failed fsync of the file or its directory stops the node, unless the disk is full. Other errors are repeated.

**Cost.** None.

**Tests.** `TestFailedSyncOfTheCacheStopsTheNode`, `TestFailedSyncOfTheLineagesStopsTheNode`.
