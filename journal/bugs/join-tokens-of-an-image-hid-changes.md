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

**Tests.** `TestJoinTokensOfAnEarlyImageHideNoRevocation` and `TestJoinTokenOfAnEarlyImageDoesNotHideTheChangeOfItsVersion` fail without the fix.
The image's replica of the topology group needed [a fix of its own](early-image-kept-its-log.md).

## The step came too late, or lacked the records

**Found by** the model that fixed the above.

**Symptom.** An image that met a cluster of an earlier release at its upgrade accepted a revoked token. If its version was the higher one, the leader adopted it and never made the step.
A topology of over 16 MiB makes the step without its records, which hid a revocation too.

**Cause.** The image merged the real changes after its version into its own topology, and offered its own changes to the real nodes.

**Fix.**
- A restarted first node that knows no placed shard and no step asks for the whole topology, which replaces its own. It does not answer the report of a node that has a shard.
- Before the step, the index of the topology group's configuration decides which of two topologies is newer. Tokens do not advance it.
- A leader that lacks nothing but join tokens makes the step all the same, since a node can get those from a seed.

**Cost.** Until the topology group has grown, each reply of another node to that node has the whole topology. No format or message changed.

**Limit.** A node that has adopted the records of an image's tokens keeps them in its cache. The image's node must run this release.

**Tests.** `TestImageTokensHideNoRevocationOfAnEarlierRelease`, `TestImageTokensHideNoRevocationOfALargeTopology` and `TestLeaderOfAnEarlierReleaseOvertakesAdoptedImageTokens` fail without the fix.
The first replaces a test that passed one draft to a single node, with a whole cluster that makes no step. On real processes, an image with 30 tokens met a cluster of a3c38c8 at its upgrade:
it accepted the revoked token before the fix, and refused it after.
