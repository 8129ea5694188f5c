# Expired credentials filled the table

**Found by** an independent tester (a model) of overload and security.

**How it showed.** After 20,000 credentials, all expired, no credential or join token could be created.

**Cause.** The limit counted records, and none was ever deleted.

**Fix.** The limit counts the credentials that are neither revoked nor expired. With 20,000 records, a creation deletes the expired ones. The
topology stores only the highest deleted expiry time, from which every cache deletes the same records. Nodes refuse a token that expires by then
whatever their clock says, since its revocation may have been deleted with it. A revoked credential without an expiry is kept for ever.

**Cost.** `credential list` omits the deleted ones. The new field is 0 in the entries of earlier releases, which apply as before.

**Tests.** `TestOnlyValidCredentialsCountTowardTheLimit`, `TestTokenOfADeletedCredentialStaysExpired`.
