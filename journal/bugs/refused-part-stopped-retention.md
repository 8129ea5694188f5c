# Base parts in cold storage stopped the retention

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** The bucket answered reads of old parts with 403 `InvalidObjectState`. Each prune retried for 30 s and deleted nothing.

**Cause.** A refusal of [the retention's probe](listed-but-unreadable-object.md) ended the prune.

**Fix.** For the earlier of the two bases that the retention counts, the listing suffices if a read of a part or an increment is refused with `InvalidObjectState`. The later one must be readable, so that the last readable base is never deleted. A prune does not repeat a refused read.

**The first fix had two faults**, which a second such tester found. It accepted every refusal, so after `AccessDenied` the retention deleted the only readable base of a retained time. Such a refusal now ends the prune with a warning.
It also covered only parts, so an increment in cold storage at a base's position still stopped the retention.

**Cost.** A base in cold storage counts as retained without being read.

**Tests.** `TestRetentionCountsARefusedBaseOnlyBeforeAReadableOne`, `TestRetentionDoesNotCountABaseWhoseAccessIsDenied` and `TestRetentionCountsABaseWhoseIncrementsAreInColdStorage` each fail without their fix.
