# A restored shard's first snapshot waited 2 s

**Found by** an independent tester (a model) of the backup tools. It was a regression of [an earlier fix](restored-shard-committed-with-one-state.md), and in no release.

**Symptom.** 24 empty shards were restored, and two of three nodes lacked the backup. Each snapshot was installed about 2 s after its export, and held one of the node's two upload slots meanwhile.

**Cause.** While another member lags too, `postponeOffer` lets a member receive its missing entries before a snapshot. A replica that has never had a state accepts none.

**Fix.** The leader does not wait for a member whose machine has failed, whose log ends at the initial index, and which has acknowledged nothing.

| One run each, on a loaded machine | Settled after | Median time from export to installation |
|---|---|---|
| Before | 56 s | 2.07 s |
| After | 18 s | 0.76 s |

**Cost.** None was measured. Such a member has no entry that the snapshot could discard.

**Test.** `TestSnapshotOfTheInitialStateIsNotPostponed` fails without the fix.
