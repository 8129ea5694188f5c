# A split filled every disk of its shard

**Found by** a developer (a model), by reading. Reproduced on three processes, each on a file system of its own, with one shard of 233 MiB of rows and 190 MiB free.

**How it showed.** `meridian split` succeeded. Within 8 s all three disks had 16 MiB left and no group had a leader. That lasted for the 75 s of the test. The cluster plans such splits by itself too.

**Cause.** The halves start from hard links to the same tables, and each then rewrites its rows. The old tables are freed only once both have. A merge checked the free space, and a split did not.

**Fix.** Every report has the node's free space. The controller plans a split only if each of its nodes has twice the rows of its splits in progress, and 256 MiB. An operator's split is refused with the node and both sizes.

| Option | Result |
|---|---|
| Each replica checks before the split, as for a merge | Rejected: a planned split cannot be cancelled, and it would hold up all later ones |
| The rows once, as for a merge | Too tight: with 500 MiB free, the peak use was 355 MiB, including the log's growth |
| Also count earlier splits until they have rewritten their rows | Not built. Both halves report the whole size meanwhile, so a sequence of splits would count it many times. The rewriting took about 40 s here |

With the fix, the split with 190 MiB free was refused and no mint failed. With 730 MiB, just above the requirement, it left at least 328 MiB.

**What remains.** Splits of several large shards in quick succession can together need more than was checked. A node of an earlier release reports no free space and is not checked, and its leaders report no size.

**Cost.** A cluster with nearly full disks does not split for its load. `BenchmarkPlan` took 2.5 ms against 2.3 ms, once each on a busy machine.

**Tests.** `TestAutomaticSplitsFitIntoTheFreeSpace`, `TestOperatorsSplitIsRefusedWithoutSpace`, `TestEveryReportHasTheFreeSpace`.
