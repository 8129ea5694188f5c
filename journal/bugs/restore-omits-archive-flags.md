# The commands that `restore` printed lacked the archive

**Found by** a model that reviewed the fix in [archive-flags-removed.md](archive-flags-removed.md).

**How it showed.** Nodes that were started as `restore` said could not read the history that the old cluster had moved to its archive.

**Cause.** `restore` printed the commands of `init`.

**Fix.** If a shard's files have the receipt of a segment without the segment, both commands get `--archive ARCHIVE --archive-redundant`.
A backup does not hold the archive's location, so the operator fills that in.

**Cost.** None.

**Test.** `TestReplayReadsOldResultsFromTheArchive`, for a continuous and an ordinary backup.
