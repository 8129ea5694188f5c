# A resumed export refused a large file whose JSON had spaces

**Found by** an independent tester (a model) of the export. It was a regression of [an earlier fix](export-resume-asks-the-cluster.md).

**How it showed.** `export --resume` refused an export above 64 MiB that Python's `json.dumps` had rewritten, and accepted a smaller one.

**Cause.** The first line of a large file was checked with a pattern that allows no white space.

**Fix.** It is parsed like any other line. The cost is to read that line whole.

**Test.** `TestResumeAcceptsLargeFileWithWhiteSpace`.
