# A backup of 57a4dd7e nodes revives a locked-out credential (open)

**Found by** an independent tester (a model).

**Symptom.** After `authority rotate --finish --force` on nodes of 57a4dd7e, a restore writes a working token for a credential that had not been reissued. Its old token stays invalid.

**Cause.** Only later nodes list such a credential as revoked, and a manifest does not record whether a rotation has finished.

**Not fixed.** Omitting each credential below the backup's highest key generation would also drop, for good, the valid ones of a rotation in progress.
Nor can a later command ask old nodes: their only call that names a generation takes a step of the rotation. The restore warns of each such credential, so that the operator can revoke it.

**Test.** `TestKnownIssueOldBackupRevivesALockedOutCredential`, which is expected to fail. `TestRestoreWarnsOfEachValidCredentialOfAnEarlierKey` tests the warning.
