# A disk without a free byte failed the stop, and a drain freed no space

**Found by** a review of the code (a model), and reproduced with real processes on a tmpfs.

**How it showed.** A node was restarted with 0 bytes free. SIGTERM ended it with status 1. `node drain` reported that it held no replica, but 40 s later two of its three shards' directories remained and 0 bytes were free.

**Cause.** A machine whose write waits for space cannot close. The stop reported that as a failure. A removed replica's directory was deleted only after the close, which waited for that very space.

**Fix.** The stop logs a warning and exits with status 0, since the log has everything. Once a removal is durable and a write waits for space, the replica's files are deleted before its machine has closed.
Its directories stay until then, so that the waiting write succeeds. Failing that write instead was rejected, because Pebble panics if it cannot write its manifest.

**Cost.** None on a disk with space.

**Tests.** `TestNodeWhoseWritesWaitForSpaceStopsWithoutAnError` and `TestRemovedReplicaFreesItsSpaceWhileItsOpenIsBlocked`.
