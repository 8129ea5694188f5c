# A restarted or cut-off node accepted a revoked token

**Found by** an independent tester (a model) of overload and security. The cut-off node was a documented limit.

**How it showed.** A node that was killed within a second of a revocation, or was down during it, committed that credential's mints after each of 10 restarts.

A node that was paused during a revocation did the same: 24 of 64 mints that were sent to it after the revocation committed, and none with the fix.

**Cause.** The gateway opened with the cached topology, which was written at most once a second. The router held the calls until it found the
leaders, and sent them although the revocation had arrived meanwhile.

**Fix.**

- A revocation is cached at once.
- After a start, tokens wait until the topology's leader has answered. Without a leader, the node asks its peers, and goes on 1 s after the first answer.
- A node that reaches nobody accepts tokens after 2 s by its intact cache, so that `status` works, but sends no call to a shard.
- A node that has had no answer from any node for 2 s, as in a pause or in isolation, sends no call to a shard until it has caught up in the same way.
- A running node without a leader asks four peers at each report, where it used to ask one random node after each round of the group's hosts.
- `RevokeCredential` first catches up, so it finds a credential that was just created elsewhere, and returns once each node has the revocation or has not answered for those 2 s.

**What remains.** Nodes on a side of a partition on which none knows of the revocation see exactly what they see when the topology group is down.
Actions must commit then, so they accept the token until they reach a node that knows. Refusing tokens without a recent answer of the group would
stop the whole economy with three nodes. `TestKnownIssuePartitionWithoutTheTopologyGroupMissesARevocation` shows it.

**Cost.** While the topology group is down, a restarted node serves clients about 1 s later. A node that is back from a pause or isolation of over 2 s answers
`NO_QUORUM` for up to 0.5 s. A revocation takes 2 s longer while a node is silent.

**Tests.** `TestRestartedNodeCommitsNothingForARevokedCredential` (16 to 37 mints in 4 runs without the fix), `TestRevocationIsCachedWithoutDelay`,
`TestRestartedNodeCatchesUpFromAnyPeerWithoutTheTopologyGroup`, `TestSilentNodeCatchesUpBeforeItTrustsItsState`, `TestNodeThatIsCutOffFromTheTopologyGroupAsksItsPeers`.
