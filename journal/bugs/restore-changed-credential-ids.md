# After a restore, no credential_id of the history could be resolved

**Found by** an independent tester (a model).

**Symptom.** `credential list` lacked the ID of every earlier record, and `export --credential-id` with a restored credential's ID selected none of its earlier actions, without a warning.

**Cause.** The restore drew a new ID for each credential, and dropped the revoked and expired ones.

**Fix.** A restored credential keeps its ID, also where it becomes `operator.json` or another initial file. Revoked and expired ones keep their records and get no token. The old tokens stay invalid, since the keys are new.
A table from old to new IDs was rejected: every filter and correction would have to consult it.

**Cost.** The restored topology is as large as the old one. A cluster that an earlier release restored keeps its new IDs; the `manifest.json` of its backup names the old ones.

**Test.** `TestRestoreRecreatesCredentials`, which expected new IDs and no revoked or expired record. It now expects the old list, no file for those two, and the refusal of an old token.
