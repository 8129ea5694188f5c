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

## Reads that also name an account

**Found by** an independent tester (a model), who saw delays of 0.2 to 0.6 s. On a starved machine it was far worse.

**Cause.** Such a read is logged, so it passed the queue above. A leader admits calls by their size, and logged the whole batch before the first load.

**A fix that was undone** (0f1d2839). These reads got a window and a lane on their coordinator, like [the calls that load accounts](../design/cold-memory.md). Its sample includes the books that they load. It never exceeds 256 accounts, because reads of resident books
would otherwise open it for a burst. The queue above would not do: the book is usually on another shard, which cannot postpone a message. No replicated rule changes.

Three nodes with 128 MiB and two processors had 100 books of 6,000 orders, at a load average of 80 on their ten cores. The figure is another credential's slowest mint, in two to four batches:

| Batch of 3,000 | One shard, before | After | Three shards, before | After |
|---|---|---|---|---|
| Reads of an account and a book | 6.9 to 8.2 s | 0.26 to 0.39 s | 2.6 to 4.5 s | 0.11 to 0.16 s |
| Three such batches in a row | 9.9, 17.9 s | 0.14, 0.17 s | 11.0, 5.2 s | 0.13, 0.17 s |
| Cancellations of an unknown order | 4.1, 6.2 s | **3.3 s** | 2.1, 3.2 s | **2.9 s** |

**Cost.** A shard coordinates at most 256 such reads at a time, beyond four of each credential. Ten batches on books that need no load took 2.0 to 2.3 s instead of 1.0 to 1.3 s with one shard, and 1.8 to 2.4 s instead of 1.5 to 1.9 s with three.
Reads of only a book or only accounts, and `list_orders`, are unaffected.

**Why it was undone.** Another independent tester (a model) slowed two of six nodes, and sent 2,500 reads a second of eight accounts and one of 60 empty books. Reads that touched no slow node then took a median of 4 s, against at most 0.1 s before.
A read held its part of the one window while it waited for its book's shard. That takes only an ordinary fault, while the first bug takes a large batch on evicted books. A window for each book's shard might do, and was not built.

**Also open: actions.** A rejected one loads its book too, and leaves it evictable. I counted those loads in the window of the actions without a session. The delays were 1.5 and 2.8 s, since other actions had opened that window, so I did not keep it.
A fixed bound as for reads would also cap the orders of a hot book, and was not built. A coordinator cannot know whether another shard's book is resident.

**Tests.** `TestKnownIssueLoggedReadsOfEvictedBooksHaveNoWindow` and `TestKnownIssueActionsOnEvictedBooksHaveNoWindow`.
