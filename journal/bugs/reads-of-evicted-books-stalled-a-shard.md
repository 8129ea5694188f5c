# Reads of evicted books stalled a shard

**Found by** an independent tester (a model), on b5ec0d01. It was a regression: 98d9846c took 0.06 s.

**How it showed.** A shard had 100 books of 6,000 orders, more than its memory. One batch of 3,000 reads of depth 1 named them in turn. Other credentials' mints and renewals waited 2.4 to 3.2 s, and the shard lost its leader.

**Cause.** Since [books are evicted between reads](small-books-exceed-memory-limit.md), each of those reads loaded a whole book, in about a millisecond. The leader served all confirmed reads in one task.
The work budget cannot count a load, because replicas differ in what is resident.

**Fix.** Once a task has loaded 8 MiB, the reads that need a further load wait in a queue for each credential. One task at a time serves those in turns, and entries and other reads run between the tasks. That covers evicted accounts too.
The script now delays others by 0.04 s.

| Option | Verdict |
|---|---|
| Keep the books that were used lately, as before | That took a node to several times its memory limit |
| A limit for each task, without a queue | A leader has up to 64 entries in flight, and each carries reads |
| One queue for all | Another credential's read of one cold account would wait for the whole flood |

**Cost.** The batch itself takes as long as before. While a queue exists, every read that needs a load waits for the next such task.

**Tests.** `TestReadsOfEvictedBooksLeaveTheQueueToOthers` and `TestWaitingColdReadsEndWithTheLeadership` fail without the fix.
