# A leader that failed during the cut hung the backup

**Found by** an independent tester (a model) of storage and the backup tools.

**How it showed.** A leader lost its `rows` directory. The shard had a new leader within a second, but `backup` waited 60 s and failed.

**Cause.** A stopped replica drops its tasks, so the export never called back. The step's timeout exceeded the 30 s in which a cut is repeated.

**Fix.** `Server.BindContext` ends a wait when the replica fails or is closed. The steps of a backup, `GetLogPosition` and `SealShard` use it.

**Cost.** None.

**Test.** `TestBackupIsRepeatedIfTheLeaderFailsDuringTheCut`.
