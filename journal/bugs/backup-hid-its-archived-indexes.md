# A backup that needed no archive referred to archived indexes

**Found by** an independent tester (a model).

**Symptom.** `backup`, `backup verify` and `restore` named no dependency on the redundant archive. The restored cluster got an empty one, and once it had deleted the segments from before a merge, its export returned 0 of 4,800 mints.

**Cause.** `NeedsArchive` looked only for deleted segments among the file names. The state in the rows also lists archived runs, from before the first segment is deleted.

**Fix.** `NeedsArchive` runs the verification of the archive against a store that records any read. That uses the one piece of code that knows what a state refers to.
Clearing the runs at a restore was not built: the state is replicated, and a later copy of the same backup by another release would differ.

**Cost.** The three commands open each shard's rows once more. A lost archive can be replaced while the replicas have all segments, [also for a closed log](damaged-run-of-a-closed-log-stayed.md): `TestMergedShardFillsAnEmptyArchiveThatReplacesItsOwn`.

**Test.** `TestBackupThatRefersToAnArchivedIndexNeedsTheArchive`. The tester's script was rerun with one change: it creates the file that confirms a redundant archive.
