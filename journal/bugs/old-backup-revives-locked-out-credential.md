# A backup of 57a4dd7e nodes revived a locked-out credential

**Found by** an independent tester (a model).

**Symptom.** After `authority rotate --finish --force` on nodes of 57a4dd7e, a restore writes a working token for a credential that had not been reissued. Its old token stays invalid.

**Cause.** Only later nodes list such a credential as revoked, and a manifest does not record whether a rotation has finished.

**Fix.** If no shard of a backup has reached cluster version 7, the restore stores each credential below the backup's highest key generation as revoked, and names it. The caller of a finish must have been reissued, so that generation is always listed.

| Option | Why not |
|---|---|
| Ask the old nodes | Their only call that names a generation takes a step of the rotation, and they may be dead |
| Issue the token, and warn (the first remedy) | The default gave access to a holder whom the operator had locked out |
| Write those tokens to another directory | They would be as valid |

**Cost.** A backup from the middle of a rotation, before version 7, cannot be told from one after a forced finish. Its credentials that were not yet reissued have to be created again, with new IDs. The four of `init` are new in any case.

**Test.** `TestOldBackupRestoresEachCredentialOfAnEarlierKeyAsRevoked` replaces the expected failure and the test of the warning. On real processes, both kinds of backup of 57a4dd7e gave no token after a forced finish,
and both of version 7 gave one during a rotation.
