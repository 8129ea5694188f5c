# `status` blamed the disk for a missing backup or `--archive`

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** For a restored replica whose node could not read the backup, `meridian status` said "has a damaged file" and "check the disk". So it did for a replica that needed archived history on a node without `--archive`.

**Cause.** Both wait for a snapshot as a damaged replica does, and a node's report had one flag for all three.

**Fix.** The report also has `lacks_backup` and `lacks_archive`, and the warnings name the backup's path or the flag. A replica that had a state and lost its files still counts as damaged.

**Cost.** Two fields, which earlier releases ignore. `meridian_group_damaged` is still 1 in all three cases.

**Tests.** `TestStatusNamesTheCauseOfAFailedReplica` fails without the new warnings. `TestStatusReportsAMissingInitialStateUntilASnapshot` covers the replica's part.
