# A restore to a time in an outage omitted a credential without a warning

**Found by** an independent tester (a model), by reading.

**Symptom.** A credential was created during an outage of the backup, and a rotation later in that outage locked it out. A restore to a time between the two gave it no token, and did not say so.

**Cause.** A lockout has no time. The restore takes such a credential as revoked, which is the safe side, but named only those that the list before the outage had.

**Fix.** It names each that the earlier list does not have as revoked.

**Test.** `TestRestoreNamesEachCredentialThatMayHaveBeenValidAtItsTime`.
