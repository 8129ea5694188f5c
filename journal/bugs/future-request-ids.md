# A repeat of a future-dated request ID blocked its shard

It was a documented limit, which an independent tester (a model) of the backup tools confirmed. With `--archive-redundant` and the archive down, the repeat of an ID that was first sent before its own time stopped every action of the shard.

**Cause.** The leader logs a recent UUIDv7 without looking it up. Once its time had come, such an ID counted as recent, although its record was in a deleted segment, for which every replica then waited.

**Fix.** An ID is recent only if the filter of no index run may hold it. The runs cover every deleted segment and already keep their future-dated keys in a Bloom filter, so no format changes, and stored data is covered.
Now every request whose check needs the archive is looked up first, and fails alone while the archive is down.

**What remains.** A few requests are logged after a successful lookup, and a replica waits if the archive fails in between or during a replay. [history.md](../../docs/history.md#archive) lists them.

**Cost.** With `--archive-redundant`, a mutex and a comparison for each run in each request. Not measured.

**Test.** `TestRequestOfDeletedSegmentIsNotRecentWhenItsTimeComes`.
