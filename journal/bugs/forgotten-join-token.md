# A join token that the cluster had forgotten admitted nodes

An independent tester (a model) of upgrades, restarts and rotation printed a join token before the formation, and restarted the first node. The token was in no list, so it could not be revoked, and it admitted a node.

**Cause.** The leader refused a caller that was stored as revoked, and accepted one that was not stored.

**Fix.** A join needs a stored credential that is neither revoked nor locked out. Storing the token in the first node's files was rejected: that node writes nothing before the formation, and an image of it would forget the token too.

The tester's lead was right as well. A join token from between the two commands of a rotation had the old fingerprint but the new signature, so only the joining node's own check refused it afterwards. It is now signed with the keys of its fingerprint.

**Cost.** One lookup for each join.

**Tests.** `TestOnlyAStoredAndValidCredentialAdmitsANode`, `TestFinishClaimsOnlyWhatItHasDone`.
