# An early image kept the log of its second history

**Found by** the model that fixed [the versions of an image's join tokens](join-tokens-of-an-image-hid-changes.md), on real processes.

**Symptom.** A cut-off early image of node 1 printed join tokens, and then met the real cluster. Its replica of the topology group stayed `catching up`. If the real node 1 had rebooted before the last join,
the node could panic instead: `topology entry 16 has base version 6, expected 10`. In a simulation, an image that had the other nodes as learners kept the group from settling.

**Cause.** The image is a sole voter, so it commits entries at indexes and terms that the real group has used for others. Raft never replaces a committed entry, and takes two logs with a common index and term to be equal up to there.

**Fix.** Every other voter results from a change in the first one's log. A restarted sole voter without such a change is thus an image if another voter exists.
- It gives up its ID at the first message of another leader, and is rebuilt like a lost replica.
- Until then it grants no vote, and answers a recovery's probe without its log position.
- It sends entries only to a member whose answer to a probe shows that it is still a learner.
- Before a recovery it commits a durable change. Without that, an image from the one write between the promotion and its commit index still led alone. A sweep over the image's time found this.

**Rejected without building.** Giving up the ID at a vote request or a probe would leave rebooted voters waiting for a lost one. Letting the cached topology decide would race with the leader's entries.

**Cost.** An image that has printed no token is rebuilt too, and the topology group lacks that voter meanwhile. No format or message changed.

**Tests.** `TestEarlyImageIsRebuiltFromTheRealGroup`, which has the panic, `TestEarlyImageWithALongerLogCatchesUp` and `TestFirstNodeReturnsFromEachStepOfThePromotion` fail without the fix.
`TestFormationKeepsTheFirstReplicaThroughRestarts` covers an ordinary formation. On real processes, 7 tokens after a reboot gave the panic, and 30 tokens the replica that did not catch up. Both pass with the fix.
