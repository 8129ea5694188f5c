# A locked-out credential counted as valid

An independent tester (a model) of upgrades, restarts and rotation forced a rotation's finish past an operator credential, and then revoked the only permanent one that worked. `credential list` called the dead one valid.

**Cause.** The topology and the list looked only at `revoked`, and not at `key_generation`.

**Fix.** A credential of a replaced key counts as revoked in the list, and so in backups and restores, for the last operator and for the limit. The leader refuses a finish that leaves no permanent operator, also with `--force`.
A delayed request no longer lowers a stored generation, and a restore no longer issues the four initial credentials twice after a rotation.

The state is derived. Revoking the credentials in the finish would miss clusters that have already rotated, and log up to 200,000 revocations in every shard.

**Cost.** Two passes over the credentials for each step of a rotation. A backup by an earlier release still lists such credentials as valid, and a restore issues new files for them.

**Tests.** `TestLockedOutOperatorIsNotTheRemainingOne`, `TestFinishKeepsAPermanentOperator`, `TestFinishClaimsOnlyWhatItHasDone`, `TestInitialCredentialReplacesOneThatWasReissued`.
