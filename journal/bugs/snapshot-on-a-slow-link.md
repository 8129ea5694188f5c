# Duplicate chunks kept a snapshot from finishing on a slow link

**Found by** an independent tester (a model) of the replication, as a lead.

**Symptom.** A node with an empty directory fetched a snapshot of 6.2 MB through proxies with a rate limit. One run each, from the node's start:

| Limit | Time at that rate | Before | After |
|---|---|---|---|
| 1,000 kB/s | 6 s | 33 s | 11 s |
| 250 kB/s | 25 s | Unfinished after 80 s | 30 s |
| 100 kB/s | 62 s | Unfinished after 80 s | 67 s |

**Cause.** After two offers without a chunk, the download requested all 8 outstanding chunks again. The duplicates delayed the next chunks, which caused more duplicates.

**Fix.** It requests one byte instead. The source answers in order, so only a chunk that is still missing at that reply is lost. The protocol is unchanged.
A timeout from the observed interval between chunks was not built: it has no sample before the first chunk.

**Cost.** A lost chunk takes one more round trip. In simulation, as the mean of 10 seeds, 51 chunks took 1.0 s instead of 0.8 s when 5% of the frames were lost, 3.3 instead of 3.0 s at 20%, and 28 instead of 17 s at 40%.

**Test.** `TestOnlyLostChunksAreRequestedAgain`. Its first draft had a snapshot that the lossy link could not carry within the test's timeout.
