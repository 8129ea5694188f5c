# A resumed export erased a truncated archive

**Found by** an independent tester (a model) of the [fix for large archives](export-truncated-a-large-archive.md). No release had it.

**How it showed.** `export --resume` emptied a tar file of notes and an export that was cut off inside the export.

**Cause.** Without its trailer, the file looked like an export whose start a power loss had garbled.

**Fix.** The first intact record must follow the end of another record, or only zeros. In an archive it follows a header.

**Cost.** An export whose garbled start happens to end between two records is refused. It has nothing to keep.

[A check against the cluster](export-resume-asks-the-cluster.md) has replaced this rule and its cost.

**Test.** `TestResumeRefusesAnArchiveThatIsTruncatedInsideAnExport`.
