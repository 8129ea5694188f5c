# A restored node said that it had its old history, and had only placeholders

**Found by** an independent tester (a model).

**Symptom.** With a symbolic link as `--data-dir`, or after a stall of 5 s while the replicas were copied, `status` had no warning. The operator deleted the location, and the export had 0 of 2,400 mints.

**Cause.** Two empty listings, a second apart, ended the fetch until a placeholder was opened. The listing did not follow links, and the copy opened only its first placeholder.

**Fix.** The listing follows links, and a link without a target is an error. The file system counts the copies of replicas, and the renames and links that could hide a placeholder. An empty listing ends the fetch only if
none ran during it, and each new placeholder wakes the fetch. The warning holds during a copy, and after a failed listing at the start. More passes or longer pauses would only have needed a longer stall.

A node lists at each start, so one that was harmed warns after the upgrade, and fetches each file whose objects still exist.

**Cost.** One `stat` for each rename and link of a node.

**Tests.** `TestPlaceholdersBehindSymbolicLinksAreFoundAtTheStart`, `TestLinkWithoutATargetDoesNotEndTheFetch`, `TestStalledCopyDoesNotEndTheFetch`, `TestListingDuringAMoveDoesNotEndTheFetch`,
`TestNodeNeedsTheBackupWhileItCopiesAReplica`, `TestNoRemainingBytesMeanNoPlaceholderUnderRandomFaults`.
