# A search by time needed a lost index that the replicas still had

**Found by** an independent tester (a model), on real nodes.

**How it showed.** The archive lost a run before the replicas had read it back. On a quiet shard, 22 of 30 pages of `list_history` with `before` still got code 200 after 75 s, and `export --since` failed. Nothing was lost.

**Cause.** The replicas keep their local runs and receipts then, and write the run again with the next sealed segment. But they delete its segments, and a search by time in those first reads the run's samples of timestamps.

**Fix.** The samples only save probes. If the run is missing or damaged and the local files cover it, the search goes on without them, by bisection of the archived pages.

I first replaced the run at once, as for a merged shard's closed log. That needs a higher level, which marks a run as one that may have had a gap, so replicas refused searches after each start until a check.
The archive's simulation failed on that, and I did not keep it.

**Cost.** Until the replacement, such a search makes one failed read and about one more read for each doubling of the run's size. The status warns for as long, which on a shard without writes has no end.

**Test.** `TestSearchByTimeNeedsNoLostRunThatTheLocalIndexCovers` fails without the fix. The tester's script passes.
