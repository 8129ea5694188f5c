# A sealed continuous backup of a3c38c8 was restored without the warning

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The restored cluster lacked 5 of 19 acknowledged actions, and `restore` did not warn that they were [undecided at the seal](seal-with-undecided-actions.md).

**Cause.** The warning depended on the format version of the replayed manifest, which is always the newest.

**Fix.** It depends on the seal of the restore point and the version of its base. The replayed manifest keeps version 2, so that it has a digest and a3c38c8 refuses it.

**Cost.** The warning is needless if upgraded nodes were sealed before their first base. A second restore from the `--output` directory does not repeat it. The actions are not in the backup, so no restore can recover them.

**Test.** `TestRestoreWarnsOfASealedContinuousBackupOfAnEarlierRelease`.
