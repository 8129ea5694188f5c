# A restore issued the credentials of a later time, and dropped a second service credential

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** With `--until` in an outage of the backup, a credential that was valid then was missing, and a later operator's was issued. Of two credentials like an initial one, none was restored.

**Cause.** The list was that of the increment that ended the outage, and a credential did not say when it was revoked. Each initial credential replaced all that were like it.

**Fix.** A credential has `revoke_time`, and the restore filters by it and by `create_time`. One that an earlier release revoked around the time is not issued, with a warning. Each initial credential replaces one.

**Cost.** One field of `Credential`.

**Tests.** `TestRestoreToATimeHasTheCredentialsOfThatTime`, `TestInitialCredentialReplacesOnlyOneOfTheBackup`.
