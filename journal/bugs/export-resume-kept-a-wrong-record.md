# A resumed export kept a valid line that was not the cluster's

**Found by** a developer (a model), as a limit of [an earlier fix](export-resume-asks-the-cluster.md).

**Symptom.** A changed digit, or a stale block that happened to leave valid JSON in ascending order, stayed in the file, and `--resume` succeeded.

**Cause.** A line counted as intact if it parsed. Only the position of the last was looked up.

**Fix.** Each intact line of the last 64 MiB is compared with the cluster's transaction, by a digest that disregards the order of the effects, `restore_id` and `credential_id`. A difference refuses the file, and names the offset.
The feed is read without filters, so lines from runs with other filters pass. Dropping the line instead was rejected: it may be somebody's edit.

**Cost.** Resuming 54 MB took 3.4 and 2.3 s instead of 2.8 and 2.1 s, on a machine with a load average of 70. Those files were of 6646bba and 57a4dd7e, with 17 kinds of transaction. Both resumed after an upgrade and after a split, and both were refused with one digit changed.

## What it leaves

| Case | Why |
|---|---|
| Lines before the last 64 MiB | They were synced, so a power loss cannot change them |
| Lines after filters have omitted 64 MiB of records | A file of one credential could span the whole history, which each resume would read |
| A gap from a run with other filters | The operator asked for those filters, and the file has what each run promised |
| Text that overwrites whole sectors and shifts nothing is replaced | It cannot be told from a stale block, and had already destroyed the records there |

**Tests.** `TestResumeRefusesAValidLineThatIsNotTheClusters`, which fails without the fix, and `TestResumeAcceptsTheLinesOfOtherFiltersAndEarlierReleases`.
