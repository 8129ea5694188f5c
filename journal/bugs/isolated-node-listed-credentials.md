# An isolated node listed the credentials for a revoked operator

**Found by** a review (a model) of the [revocations on restarted nodes](restart-forgot-revocation.md).

**How it showed.** A node that had missed a revocation, and reached no other, answered `ListCredentials` with that token, and listed it as valid.

**Cause and fix.** The call reads the node's cache, and lacked the check that backups and `confirm-disk` have. It now has it.

**Cost.** `credential list` needs a node that has caught up.

**Not changed.** Such a node still answers `GetStatus`. It cannot tell a revoked token from a valid one, and refusing both would hide the advice that an operator needs in an outage.

**Test.** `TestIsolatedNodeRefusesARevokedOperator`.

## A lagging node omitted a new credential

On an overloaded machine, `TestScopeContainsInstance` once listed the credentials right after a creation, and the new one was missing. The check above only asks that the node has caught up recently. The answer came from its own copy of the topology,
and each command may reach another node. The list's digest was not the cause. `ListCredentials` now waits for a barrier of the topology group, as a revocation does.

**Cost.** The list needs a majority of that group. A backup must work without one, and merges the lists of several nodes, so it sets `allow_stale`. A `backup --follow` of an earlier release does not, and needs that majority until it is replaced.

**Test.** `TestLaggingNodeListsEveryCommittedChange`.
