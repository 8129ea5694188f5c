# A feed that waited for a permit never raised its timeout

**Found by** an independent tester (a model) of [the permits for large records](unread-feeds-hold-large-records.md), which caused it.

**Symptom.** 36 `export --follow` of one credential, each on a link of 2 Mbit/s, never passed a trade of 5 MB.

**Cause.** Empty batches for a whole timeout reset the SDK's count of failures. The wait for a permit sends such batches, so every attempt had 3 s for a part of 1 MiB.

**Fix.** An attempt that ends by its timeout without having advanced keeps the count.

**Cost.** A feed that a shard holds back keeps a grown timeout if its node then becomes silent. The 36 exports finish in 111 s, and took 43 s without the permits.

**Test.** `TestFeedTimeoutAfterEmptyBatchesKeepsTheFailureCount`.
