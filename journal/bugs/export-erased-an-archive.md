# A resumed export erased a file that was no export

**Found by** an independent tester (a model) of the support tools, who tried to break the [resume after a power loss](export-resume.md).

**How it showed.** `export --resume` with the path of a tar archive that held an export emptied it, and succeeded.

**Cause.** That fix took a binary first sector for damage if a record occurred anywhere in the file.

**Fix.** Every line after the first record must then start like one too. An archive's trailer does not.

**Cost.** An export whose first sector and the start of a later line are both damaged is refused. It has nothing to keep, so it can be deleted.

[A check against the cluster](export-resume-asks-the-cluster.md) has replaced this rule and its cost.

**Test.** `TestResumeRefusesAnArchiveThatContainsAnExport`.
