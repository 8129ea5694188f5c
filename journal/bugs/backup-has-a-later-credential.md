# A backup has a credential that was created after its cut

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** `restore` issued tokens for credentials that were created just after the printed cut, and none for those revoked just after it.

**Cause.** Since [an earlier fix](backup-missed-a-revocation.md), the listing follows the Resume step, which waits for the checkpoints.

**Fix.** None. A filter by time was rejected without an attempt: a credential's times are of the clock of the node that changed it, so with skew the filter could undo a revocation that preceded the cut, or drop a credential that did.

**Cost.** The credentials are those of the time of the listing.

**Test.** `TestKnownIssueBackupHasACredentialCreatedAfterItsCut`.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
