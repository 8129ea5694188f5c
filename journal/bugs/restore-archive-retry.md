# One failed read of the archive ended a restore

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The bucket answered 503 for 5 s while `restore --archive` looked up a repeated request. The command exited after 0.6 s and deleted its replay.

**Cause.** Only the backup's bucket was wrapped in `retryingStore`. The replayed shards also shared one `history.Archive`, which fails a ninth concurrent read after 1 s,
so with more than eight shards the repetition alone would not have been enough.

**Fix.** `OpenRestoreStore` opens both locations. Each replayed shard has its own `history.Archive`; the replay already runs at most one shard for each core.

**Cost.** An archive at an unreachable address, or one that refuses the credential, is reported after 30 s. A missing or damaged object is still reported at once.

**Test.** `TestRestoreRepeatsFailedReadsOfTheArchive`.
