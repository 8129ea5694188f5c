# An archived index was replaced by one without its postings

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. The store answered 404 once for an archived run that it had. The leader later replaced that run, `list_history` returned 12 of 100 transactions, and the other 88 request IDs executed again.
With fewer receipts, all replicas instead reported a receipt that they had deleted as damage.

## Cause

The failed read marked the run as damaged, and nothing cleared the mark. The next read succeeded, so the replica deleted its local runs. The replacement then started from the mark, with whichever local runs were left.
The only guard was a missing receipt, and receipts are deleted more slowly than runs.

## Fix

A successful read clears the mark. Independently, a job starts only if the pinned local runs and the receipts cover its range. Clearing alone would have left the next stale mark to do the same.
[All other deletions and replacements](../design/deletion-conditions.md) were checked, and [harmed indexes are found and rebuilt](../design/index-repair.md). That costs about three reads for each old segment, once.
`BenchmarkAppend` is unchanged within its noise (0.9 to 1.2 µs, against 1.0 to 1.4, on a busy machine).

Three leads of the same tester are fixed with it. A second tester reproduced the last on real processes. A local merge that failed for a transient cause kept its inputs from being deleted. One log's lasting error slowed all logs to a step in 10 s, which would also have slowed a repair.
`--archive-local-size` was divided by the flag's segment size instead of each log's. The first two have no test of their own.

## Test

`TestTransientlyMissingRunIsNotReplacedFromDeletedFiles` shows both symptoms on the old code. `index_repair_test.go` has the repairs, and `TestLocalSizeCountsTheSegmentsOfEachLog` the last lead.
`TestMergeOfADamagedArchivedRunHoldsBackNoDeletion` now damages the run's catalog, because its former damage is repaired. Its assertions are the same.
