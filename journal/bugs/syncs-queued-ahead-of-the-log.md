# The checkpoints after an import delayed the log for seconds

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** `market-crash` had a p99 of 61 ms, with slow seconds just after the import. One repetition had a worst window of 3.6 s.

**Cause.** All replicas saved a checkpoint at once, and each file's sync had its own write-back request, which grew to 16 MiB. The log's writes waited behind all of them. I had first suspected compactions.

**Fix.** [One request in flight on a node, bounded by its duration](../design/slow-disk.md), which has the cost. Three runs then had worst windows of [22 to 39 ms](../measurements/disk-stalls.md#after-the-import-of-market-crash).

**Test.** `TestConcurrentSyncsLeaveTheDiskToTheLog`. To see it fail, the earlier code's mutex had to be a channel, since simulated time stands still while a goroutine waits for a mutex.
