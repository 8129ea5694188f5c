# An isolated node listed the credentials for a revoked operator

**Found by** a review (a model) of the [revocations on restarted nodes](restart-forgot-revocation.md).

**How it showed.** A node that had missed a revocation, and reached no other, answered `ListCredentials` with that token, and listed it as valid.

**Cause and fix.** The call reads the node's cache, and lacked the check that backups and `confirm-disk` have. It now has it.

**Cost.** `credential list` needs a node that has caught up.

**Not changed.** Such a node still answers `GetStatus`. It cannot tell a revoked token from a valid one, and refusing both would hide the advice that an operator needs in an outage.

**Test.** `TestIsolatedNodeRefusesARevokedOperator`.
