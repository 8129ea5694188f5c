# A drained node that was silent for seconds left a gap in the backup

**Found by** an independent tester (a model) of [an earlier fix](moves-during-a-store-outage.md).

**Symptom.** All three nodes were replaced while the bucket was down, and the drained ones were paused for 8 s when it returned. The command ended the chain after 3 s, although they still had the entries.

**Cause.** `readRemovedReplica` treated no answer as no entries.

**Fix.** The chain ends once all nodes have answered without the entries for 3 s, or after 20 s in all. A node that the command has already found silent for 20 s is not waited for. The tester's case then had no gap (one run).

**Cost.** If a gap coincides with a newly silent or stopped node, the new chain starts after up to 20 s instead of 3 s, and no shard's entries are stored until then. A longer silence still leaves a gap, which is logged.

**Test.** `TestGapWaitsForASilentNodeUpToATimeout` fails without the fix, and covers a node that never returns.
