# A backup copied a damaged file and succeeded

**Found by** an independent tester (a model) of the backup tools, and an independent reviewer (a model) of the design.

**Symptom.** After one flipped bit in a table or a history segment of the leader, `backup` and `restore` succeeded, and all restored replicas had the damage. `--retain` deleted the intact base.

**Cause.** The manifest's digests were of the damaged bytes. Unlike a snapshot, a backup never checked the files' own checksums.

**Fix.** The node verifies the export with the snapshots' code, and reports latent damage, which passes its leadership on. The command then starts again, three times in all. The verification follows the transfer, so that it also covers damage during it, and runs outside the step that holds the checkpoints, which a large history would outlast. Such backups have format version 2. `restore` verifies those of version 1 itself, and a continuous backup then uses an earlier base. A follower takes a new base at once if the newest has version 1.

**Cost.** The node reads each file twice, the second time without a rate limit. That was not measured. A damaged backup of version 1 is refused, not repaired.

**Tests.** `TestBackupCopiesNoDamagedFile`, `TestRestoreRefusesAnOldBackupOfDamagedFiles`.
