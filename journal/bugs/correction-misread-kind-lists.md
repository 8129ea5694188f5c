# A list of kinds with a space silently omitted faulty mints

**Found by** an independent tester (a model).

**How it showed.** `--kind "loot, quest"` and `--kind loot,Quest` gave a plan with 100 of 170 faulty units, and exit status 0.

**Cause.** The values were neither trimmed nor validated, so they matched no transaction. An empty `--kind` selected every kind.

**Fix.** Kinds are trimmed as numbers are. A value that no mint can have is an error: an invalid or empty kind, and item, type or currency 0. Upper case is refused and not folded, as the ledger does. Invalid kinds that an earlier release has registered are ignored, or their ticket could never be continued.

**Cost.** None.

**Test.** `TestCorrectionTrimsListsOfKinds` and `TestCorrectionIsPlannedByAReaderAndAppliedOnceByAnOperator` fail without the fix.
