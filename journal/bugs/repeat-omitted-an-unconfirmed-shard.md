# A repeated `open_session` omitted an unconfirmed shard

**Found by** an independent tester (a model) of repeated requests.

**How it showed.** With `--archive`, a location's shard had missed a split, and both halves were cut off. The first response named both in `unconfirmed_shards`, and the repeat only the parent.

**Cause.** The [answer without a log entry](logged-repeats-stall-a-shard.md) lacked the step that adds the shards [that only the node knows](missed-split.md).

**Fix.** It takes the same step.

**Cost.** None.

**Test.** `TestRepeatWithoutALogEntryIncludesNewShardThatOnlyTheNodeKnows`.
