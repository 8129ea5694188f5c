# A retry stopped a cluster that had lost its archive flags

**Found by** an independent tester (a model) of the operator's tools, on a restored cluster. A retry of a request whose record was in a deleted segment blocked the shard if the nodes lacked
`--archive-redundant` and the archive was down. Without `--archive`, it stopped all nodes, and again at each restart.

**Cause.** The leader looked old requests up before logging them only if the flag was set, although the need depends on whether segments have been deleted.

**Fix.** It also looks them up if its history has deleted segments. Only that request fails, with code 200 and a message that names `--archive`, and a replica that opens without an archive that it needs logs an error.
Refusing to start was the alternative, but it would stop a cluster that can serve everything else.

**Cost.** Such a cluster pays the lookup, as it does with the flag. A replica that has already logged such a request needs `--archive` or [a snapshot](logged-repeat-without-an-archive.md).

**Test.** `TestRepeatOfAnArchivedRequestFailsAloneWithoutTheArchiveFlags` fails without the fix.
