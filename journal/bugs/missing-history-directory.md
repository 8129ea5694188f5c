# A missing history directory stopped the node

**Found by** an independent tester (a model) of storage and backups. A running node exited when one replica's `history` directory was deleted. The same loss on a stopped node was repaired.

**Cause.** Only a read marked a missing path as corruption. The creation of a segment, run or receipt, the deletion of a run and the sync of the directory did not.

**Fix.** `Log.reportError`, which receives all those errors, marks it. The replica closes its machine and gets a snapshot ([failed machines](failed-machines.md)).

**Cost.** None.

**Test.** `TestWriteToAMissingDirectoryIsCorruption` fails without the fix.
