# Join tokens of an early image hid real changes

**Found by** an independent tester (a model) of the cluster.

**How it showed.** A cut-off [early image](idle-image-advanced-the-topology.md) of node 1 printed 30 join tokens and reached version 32, while the real cluster had 13.
After the real nodes had started, node 1 accepted a revoked token and the topology took no change, also after a restart of all nodes. In a simulated cluster, one token hid the real change of its version.

**Cause.** A node asks only for the records after its version, and both histories used the same version numbers.

**Fix.** The first change of a leader that knows another voter has version 1,000,000,000 and contains every record. An image that is the sole voter stays below that version, so it receives the whole real topology.
Only the leader's proposal differs: the formats, the protocol and the merge are unchanged. A cluster of an earlier release makes that change after its upgrade.

**Rejected without building.**
- A step at the first join misses an image from between the first and the second join.
- A step without the records misses a revocation from before the step.
- Letting a formed topology replace a forming one needs that fact in every message, and an exception in each comparison of versions.

**Cost.** One log entry with the whole topology, once per cluster, which every node receives. `topology_version` has ten digits.

**Open.** Node 1's cached topology keeps the records of the image's tokens. Its replica of the topology group also keeps the entries that the image committed. On real processes, before and after this fix:
- After 30 tokens, that replica stayed `catching up`, also after a restart, so the topology group tolerated no further failure. With the fix it caught up after 1 and after 8 tokens.
- If the real node 1 had rebooted between the image and the last join, an image with 8 tokens panicked on contact: `topology entry 16 has base version 6, expected 10`. Probably both histories used the same Raft term. The other nodes kept serving.

A cluster of an earlier release is unprotected until that change. If an image with a higher version is among the nodes at the upgrade, the leader adopts it and never proposes one.
`TestKnownIssueImageTokensHideARevocationOfAnEarlierRelease` shows the merge that fails. No fix was tried.

**Tests.** `TestJoinTokensOfAnEarlyImageHideNoRevocation` and `TestJoinTokenOfAnEarlyImageDoesNotHideTheChangeOfItsVersion` fail without the fix.
`TestKnownIssueEarlyImageWithALongerLogDoesNotCatchUp` shows the replica that does not catch up. The panic has no test.
