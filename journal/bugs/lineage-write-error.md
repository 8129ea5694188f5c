# A failed write of `lineages` silenced a node for ever

An independent tester (a model) of the environment made writes of that file fail with EIO on one node, and rebooted another. All shards stopped, and the status named no cause.

**Cause.** Every error but that of fsync was retried without end, at the same offset of the same file, while the node's replicas held their frames.

**Fix.** After a failed overwrite the node replaces the file. If that fails too, it exits with the error, as it does for its other files. Only a lack of space, descriptors or memory is retried.

**Cost.** A node now exits on an error that might have passed. The wait for space on a file system that copies on write remains.

**Tests.** `TestFailedWriteOfTheLineagesReplacesTheFileOrStopsTheNode`. `TestNewLineageRecoversOnlyOnceItsPeersHaveSavedIt` expected the endless retry for a path that is a directory. `TestNodeThatCannotRecordAPeersLineageExits` now covers that path, and the former [injects ENOSPC instead](lineage-test-lost-its-property.md).
