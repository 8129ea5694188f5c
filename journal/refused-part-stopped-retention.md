# Base parts in cold storage stopped the retention

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** The bucket answered reads of old parts with 403 `InvalidObjectState`. Each prune retried for 30 s and deleted nothing.

**Cause.** A refusal of [the retention's probe](listed-but-unreadable-object.md) ended the prune.

**Fix.** For the earlier of the two bases that the retention counts, the listing suffices if the probe is refused. The later one must be readable, so that the last readable base is never deleted. A prune does not repeat a refused read.

**Test.** `TestRetentionCountsARefusedBaseOnlyBeforeAReadableOne` fails without the fix.
