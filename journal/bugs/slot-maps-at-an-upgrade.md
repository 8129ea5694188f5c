# The upgrade of a split cluster took memory cubic in its shards

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Three nodes of a3c38c8 with 512 shards and `--memory-limit 512MiB` had split once. After the upgrade, a node passed 2.5 GiB before any payment committed. Without the split, the peak was 0.8 GiB.

**Cause.** The fix of [the missed split](missed-split.md) made every shard send its whole slot map to every other.

**Fix.** A shard sends only the map's version. A receiver with an older map asks for it. The same upgrade now peaks at 839 MiB, and at 821 MiB without the split.

**Cost.** A shard that learns of a split from the child, and not from the parent, needs one more round trip. The upgrade still takes one small message for each pair of shards.

**Test.** `TestAnnouncementAtAnUpgradeHasAConstantSize`.
