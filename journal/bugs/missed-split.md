# A shard that missed a split never fenced the new shard

An independent tester (a model) of the core found it. A location's shard had no majority during the split of another. The parent then lost its majority, and the first shard returned.
`open_session` named only the parent as unconfirmed, the old session went on committing on the child, and payments to the child's accounts failed.

**Cause.** Only the parent sent the new slot map, through its own outbox.

**Fix.** The child [offers it](slot-maps-at-an-upgrade.md) too, in its first entry of version 4. A shard of an earlier release cannot tell whether it is a child, so in a cluster that has split, every shard offers its map once at the upgrade.
That also repairs a cluster in this state. Until a map arrives, the leader adds to `unconfirmed_shards` the shards that its node knows to be split from an unconfirmed one. A close fails meanwhile, since the parent has not confirmed.

Logging the router's map would have needed no message. But a backup's cut follows the channels, so it could then hold a shard that routes to a child, and a parent from before the split.

**What remains.** If neither half and no topology has reached the location's node, `unconfirmed_shards` names only the parent, which then stands for both.

**Cost.** One more message to each shard for a split, one for each pair of shards at that upgrade, and a flag in the shard's state.

**Tests.** `TestShardThatMissedSplitFencesTheNewShardWithoutItsParent` and `TestUnconfirmedShardsIncludeNewShardThatOnlyTheNodeKnows`.
