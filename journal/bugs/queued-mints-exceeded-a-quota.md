# Mints that waited in a queue exceeded a quota

**Found by** a review (a model) of the [sliding window](mint-quota-window.md), and reproduced in a test of the gateway.

**How it showed.** A deferred mint of the whole quota waited 50 s. A second one started 11 s after it.

**Cause.** A mint counted for a minute from its arrival, so the wait used up its time in the window.

**Fix.** It counts from when it is sent to its shard. **Cost.** One reading of the clock for each mint under a quota.

**Test.** `TestQueuedMintCountsAgainstTheQuotaFromItsStart`.
