# Concurrent state exports blocked each other

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** Of 16 exports that started together on 24 shards, 13 waited over two minutes and six failed. One alone took under a second.

**Cause.** A leader keeps four scans. Each export opened all shards at once and kept what it got, so each waited for a scan that another held, until all timed out together.

**Fix.** An export opens the first shard before the others, so at most four hold anything. Closing all and backing off at random was not built: it ends only by chance, and repeats every checkpoint.

**Cost.** An export waits for two checkpoints in a row instead of one.

**Test.** `TestExportThatWaitsForTheFirstShardHoldsNoOtherScan`.
