# A rebuild after a split filled the disk

**Found by** an independent tester (a model) of storage and backups. A damaged replica of 79 MiB was rebuilt with 159 MiB free. That left 80 MiB, so the node accepted no entry of any group.

**Cause.** The [space check](rebuild-fills-disk.md) counted the whole replaced directory as space that would be freed. After a split, its files are hard links that the other shard has too.

**Fix.** It counts only files with one link, both to admit a download and to decide whether closing a working replica makes room.

**Cost.** Such a replica waits for space, or moves. A file that an export links just then does not count either.

**Test.** `TestFileWithAnotherHardLinkFreesNoSpace` fails without the fix.
