# A resumed export truncated a large archive

**Found by** a review (a model) of the [fix for small archives](export-erased-an-archive.md).

**How it showed.** `export --resume` cut the trailer off a tar file that held an export above 64 MiB. It emptied a small one whose export ended within a line.

**Cause.** Only the last 64 MiB were examined, in which the trailer looks like the zeroed end after a power loss. In the small file it continued the last line.

**Fix.** Before damage is removed, the file must start like a record. If its first sector is damaged, everything from the first record on must be undamaged.

That also refused an export with several zeroed blocks, the first among them, which the original script for a power loss showed in 3 of 20 runs. A file that starts with a zeroed sector
and has only parts of records between its zeros is accepted again. The case "zeroed blocks" of `TestResumeAfterPowerLossGivesSameFile` fails without that. The first version accepted any text,
and an independent tester (a model) had it empty a rotated log: see `TestResumeRefusesALogThatStartsWithZeros`.

**Cost.** An export whose first sector and a later one are both damaged, one of them by random bytes, is refused. It has nothing to keep.

[A check against the cluster](export-resume-asks-the-cluster.md) has replaced this rule and its cost.

**Test.** `TestResumeRefusesAnArchiveThatContainsAnExport`.
