# Repeats of archived requests delayed new actions

**Found by** an independent tester (a model) of [the lookups' own workers](request-lookups-behind-history-queries.md).

**How it showed.** With 300 ms for each read of the archive and 300 connections that repeat archived requests, every new mint with a random ID timed out after 5 s. With 60 connections it took 1.5 s.
On a3c38c8 it took 0.2 s, because that refused the excess repeats at once. An archive that does not answer at all fails no new mint.

**Cause.** All lookups shared one queue. Since 13e17a0, reads of the archive wait for their turn, and occupied all 14 workers meanwhile.

**Fix.** A lookup first reads only local files. If it needs a deleted segment, it runs again from a queue of its own, on 2 goroutines of its own and at most 7 of the 12 workers of queries. The sum is one more than the archive's 8 reads, so that
one lookup detects a hung archive and fails the rest. At most 1,024 wait on a node, because each holds one of the leader's slots for lookups.

Median latency of a new mint on three nodes, one run each on a busy machine:

| Latency of the archive | Connections that repeat | Before | After |
|---|---|---|---|
| 300 ms | 60 | 1,761 ms | 20 ms |
| 300 ms | 300 | 4,836 ms | 21 ms |
| No answer | 300 | 17 ms | 16 ms |

**A regression of the first fix** (2ec3b10), found by an independent tester (a model) of the archive: all 9 workers were those of queries, so a repeat waited behind the history queries.
With 300 ms for each read and 40 connections that listed archived history it took 2.6 s instead of 0.5 s, and with 300 connections 3 of 8 repeats timed out.
The 2 goroutines are the fix: the repeat takes 0.4 to 0.6 s with 40 and with 300 connections. They are queues of the runtime, because 2 more background workers would leave none for checkpoints and logins.

**Cost.** A repeat of an archived request searches the index twice, and is refused as overload beyond that limit. The repeats are no faster: in the second row, three quarters time out before and after.
History queries that read a slow archive [now share those 7 workers](queries-behind-a-slow-archive.md).

**Tests.** `TestRepeatsOfArchivedRequestsLeaveWorkersAndSlotsToNewRequests` fails without the fix, and `TestRepeatsOfAnArchivedRequestDoNotWaitForQueries` with the first one. `TestLocalLookupsAndQueriesDoNotWaitBehindArchiveLookups` tests the queue.
An independent reviewer (a model) found that the first test, after the second fix, took the number of running lookups from counters, two of which it set itself. It now sets none of those, and counts concurrent answers.
It fails with one worker more, one queue fewer, or workers that are counted but never started.
