# The status said "tolerates -1 more failure(s)"

**Found by** a developer (a model), while testing a recovery.

**How it showed.** For a second or two after a recovery, every shard had a leader while one had too few replicas that were reported healthy. The summary printed the negative count.

**Cause.** The table of shards handled a negative count, and the summary did not.

**Fix.** The summary says that a shard lacks a majority of healthy replicas, and to stop no node.

**Cost.** None.

**Test.** `TestStatusSummaryHasNoNegativeFailureCount`.
