# A backup during a move had no rows

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** The source replica was deleted during the transfer. `backup` succeeded with 418 files, none of them rows, and `restore` accepted it.

**Cause.** The node listed each directory when it got there, and a deletion removes all files before any directory.

**Fix.** The files and their sizes are listed in the export's background task, during which the replica cannot close. A missing or shorter file fails the transfer, which the command repeats. A manifest without the rows of a shard is refused.

**Cost.** Nothing.

**Tests.** `TestTransferFailsIfItsFilesAreDeleted`, `TestRestoreRefusesABackupWithoutRows`.
