# A restore of a continuous backup printed too late a cut

**Found by** an independent tester (a model) of the operator's tools, as a lead. It was reproduced with an edited manifest.

**Symptom.** If the backup machine's clock was an hour ahead, `restore` claimed the actions of the hour after the last increment.

**Cause.** The replay took the later of the increment's cluster time and the base's `complete_time`, which is of that machine's clock. The choice of the base and the retention already used the nodes' times.

**Fix.** The replay starts from the times of the base's cuts.

**Cost.** None.

**Test.** `TestReplayedCutIgnoresTheClockOfTheBackupMachine`.
