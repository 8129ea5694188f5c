# An audit failed across a merge and a split

**Symptom.** Of 2,000 new seeds of the simulator, 7001696 had an audit that reported two items too many and unconserved totals. No data was wrong.

**Cause.** The audit tallied the lower of two shards. Its call for the upper one then waited for three seconds, in which the two merged and were split again at the same slot. The replies covered every slot once,
which was the only check. But supply counters belong to a shard and not to slots: the merge had added them up, and the split had left them in the lower shard. So the upper shard's earlier mints were in neither tally.

I first suspected the rows that a new shard keeps for a second, which was wrong.

| Option | Verdict |
|---|---|
| Repeat if a shard has left the node's slot map | Built first. That map is only a hint, and the seed still failed |
| Repeat any failed audit once | Not built. It hides the cause, and misses wrong totals that happen to balance |
| **Ask each shard for its ID again after all tallies, and repeat if one has changed** | Chosen. A merge always gives a new ID |

**Cost.** One small query for each shard. The ID travels in a field that these two replies did not use, so no format changes. A leader of an earlier release sends none, and is not checked.

**Test.** `TestAuditRepeatsItsCheckpointsAfterAMergeAndASplit`. The seed passes too, but the added queries change its schedule, so that shows little.

## That fix was incomplete

Two independent testers (models) showed the same bug on processes of 57a4dd7e, and their scripts passed with the fix above. Reading it again gave another sequence: the tallied shard splits, its upper half merges with the
untallied neighbour, and that splits at the old boundary. The first slot's ID is unchanged, and the neighbour's counters are again in no tally. `TestAuditCountsEachShardsSupplyOnce` failed on it.

| Option | Verdict |
|---|---|
| Repeat after any split too | Not built. An audit of minutes would fail while a cluster grows, although a split alone is harmless |
| List the shards first, and require each in the tallies | Not built. Two children of later splits can still merge unseen |
| **Also ask the shards that were split off, and repeat if their slot map has a merge that the tallied shard's lacked** | Chosen. A map's version minus its number of ranges rises with each merge, and with no split |

That relies on one version for each split. If several splits ever share a version, this needs a counter of merges instead. `TestAuditIsNotRepeatedAfterASplit` shows that a split still costs no repeat.

## Leaders of 57a4dd7e

Those send no ID, so a node of a later release did not check them. That was found by reading. On processes, with only the auditing node upgraded, the testers' script reported `held 400 + escrow 0 differs from minted 300` in its first audit.

If either reply lacks the ID, the node now compares the number of merges in its own slot map with that before the tallies. The first attempt above also used that map, and failed. The difference is the query of each shard after the tallies:
the router addresses a call to a shard's ID, so an answer means that its map has the last merge of those slots. The same script then passed 8 of 8 audits.

**Cost.** While such leaders remain, a merge of any shards during the tallies repeats them, up to five times. An audit that a node of 57a4dd7e runs is unchanged.

**Test.** `TestAuditOfLegacyLeadersIsRepeatedOnlyAfterAMerge`.
