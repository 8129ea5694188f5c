# Repeats of archived requests delay new actions (open)

**Found by** an independent tester (a model) of [the lookups' own workers](request-lookups-behind-history-queries.md).

**How it showed.** With 300 ms for each read of the archive and 300 connections that repeat archived requests, every new mint with a random ID timed out after 5 s. With 60 connections it took 1.5 s.
On a3c38c8 it took 0.2 s, because that refused the excess repeats at once. An archive that does not answer at all fails no new mint.

**Cause**, by reading. All lookups share one queue. Since 13e17a0, reads of the archive wait for their turn, and occupy all 14 workers meanwhile.

**No fix has been tried.** A lookup could search the local index first, and join the queries' queue only if it needs the archive.

**Test.** `TestKnownIssueLookupOfANewRequestWaitsBehindArchiveReads` shows the shared queue.
