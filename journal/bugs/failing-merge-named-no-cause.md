# The status did not say why a merge kept failing

**Found by** an independent tester (a model). With a lasting error in the row copy the status blamed free space, and for a frozen merge it had no warning.

**Cause.** The error went only to the node's log.

**Fix.** A replica reports the error of its last attempt, and the status names it with the node and the shard.

**Tests.** `TestFrozenParentReportsTheErrorOfItsMerge` and `TestStatusNamesTheErrorOfAMerge`.
