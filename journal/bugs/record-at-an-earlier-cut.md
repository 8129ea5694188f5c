# The feed refused a record's position at an earlier restore's cut

**Found by** an independent tester (a model) of the clients, as an untried lead.

**Symptom.** A backup under load was restored, backed up again, and that backup was restored twice. An export of one copy ended at a record just after the first cut. The other copy had the same history, but refused `export --resume` as beyond the cut.

**Cause.** Such a record had the `restore_id` of the cluster that served it, which neither its ancestor nor another restore knows. A record exactly at the cut has none, and was not affected.

**Fix.** It has the ID of the earliest cluster that shares the history up to it, [as a batch's position does](position-of-abandoned-restore.md).

**Cost.** Stored positions with the former ID stay valid where they were. If an earlier release's export was torn inside or after that field of such a record, a resume refuses the line.

**Test.** `TestRecordAtAnEarlierCutIsValidInEveryClusterWithItsHistory` fails without the fix.
