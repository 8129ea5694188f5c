# An order that expired before a restore defeated its identifier floor and its cut

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** `.expiry` records of the restored cluster had the transaction IDs of lost mints, and `export --resume` joined two histories.

**Cause.** The first entry expired orders before it recorded the restore. The expiry took the old counter and moved the clock, which then became the cut.

**Fix.** An entry of version 4 records the restore first. Entries of version 3 keep their meaning. A cluster that an earlier release restored in this way keeps its IDs and its cut: it did not store the true one. There, a lost record's position is refused by [its lookup](position-of-abandoned-restore.md), and a batch's position is not.

**Cost.** Nothing.

**Tests.** `TestRestoreIsRecordedBeforeOrdersExpire`.
