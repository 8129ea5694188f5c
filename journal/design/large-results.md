# Large results

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

A read of 20,000 items with 1 KiB of attributes each has a result of 21 MB. Repeating it grew the logs by 63 MB a read, because the views traveled in votes.
Replies to a node shared one queue of 16 MiB, so a few large ones displaced small ones, whose calls then waited for their 5 s deadline.

## Replies

| Option | |
|---|---|
| Send a large reply in acknowledged pieces on the shared connection | Not built. A window that is small enough not to delay others limits a feed to a few MB/s between machines, and lost pieces need timers. |
| **A third connection, for replies of 64 KiB and more** | Chosen. TCP is the flow control. If one of the two reply queues is full, the other carries the refusal. |

## Reads of several shards

| Option | |
|---|---|
| Read each shard without the log, and accept if the views' ranges of timestamps overlap | Wrong. With skewed clocks it can see a write and miss one that was acknowledged before that write began. |
| Read each shard twice without the log, and accept if nothing changed | Not built. It takes 3 round trips, needs a log entry where a shard's clock is behind, and fails whenever an account changes meanwhile. The fallback would log the result and take 3 more than today. |
| **Log the read but not its large views; hand off a read of two shards** | Chosen. The instant of the read is fixed as before, so there is no new argument about consistency, and it works on busy accounts. |

A small read of two shards now takes 2 consensus rounds and the two hops between them, 3 round trips between the nodes instead of 4
(`TestReadOfTwoShardsTakesTwoRounds`). One that follows a transaction on its first account, as the benchmark's `trade_parties` always does, must wait for that
transaction's outcome, and still takes 4. A read with over 8 KiB on a shard takes 2 more than before for the fetch.

## Large records and moves

The move of a container of 20,000 such items was one message and one log entry of 21 MB. It outlasted the retransmission timeout, and each copy was logged. Messages above
256 KiB now go in parts. Half of the remaining CPU time was the growth of buffers, of which the outbox's and the plan's are gone. Both shards still execute the move in one step, so their
other callers wait for it. Avoiding that needs a move that is staged over several entries, or attributes that are stored apart from their items; neither was built.

Queries that need a record above 1 MiB run one at a time on each node. Refusing them instead would fail for ever a provenance that needs two. Splitting records in every
history page would break programs that expect one record for each transaction, so `split_records` asks for it. Each part reads the whole record again.

`get_item` read and decoded the 128 KiB import record of its item. A shard now caches the ID ranges of its large imports.

## Measured

`BenchmarkLargeResults` and `BenchmarkLargeAccount` in `internal/bench/pathcost`, before and after at the same time, one run each. The machine's load average was 100 to 170 on 32 cores, and
the bystanders' p99 was 10 to 25 ms without any large request, so only large differences in time mean anything. CPU and traffic include the bystanders'.

| | before | after |
|---|---|---|
| 20 reads of 21 MB: growth of the logs, measured separately | 1,217 MB | 50 MB |
| 10 reads of 21 MB: time; bystanders' maximum | 4.2 s; 221 ms | 4.4 s; 91 ms |
| 400 pages of 1 MB, 100 at once: time; bystanders' maximum | 7.1 s; 5,045 ms | 2.3 s; 58 ms |
| One move: traffic between nodes; bystanders' p99 | 160 MB; 435 ms | 66 MB; 424 ms |
| The same with a memory limit of 1 GiB; resident memory afterwards | 262 MB; 1,727 ms; 1,390 MB | 68 MB; 871 ms; 1,098 MB |
| 24 history pages of 21 MB, 8 at once, limit of 1 GiB: time; bystanders' p99 | 5.0 s; 194 ms | 10.9 s; 40 ms |
| 2,000 `get_item` in an imported account of a million items: time; CPU | 1.0 s; 2.2 s | 0.5 s; 1.2 s |
| 2,000 withdrawals, pages and lookups in it: CPU, two runs | 1.6; 1.6 s | 1.4; 1.4 s |

`TestLargeViewsOfAReadAreNotLogged` and `TestLargeMoveTravelsInPartsAcrossRestarts` fail with their mechanism disabled.

## On a quiet host

`docs/path-costs.md` at 8eb307d has the figures, under "One caller beside the players". Three cases miss the bystanders' p99 of 50 ms. Variants ran side by side.

| Case | Attempt | Bystanders' p99 without it; with it, in ms |
|---|---|---|
| 12 moves, two runs | Size the vote's buffer at once | 135, 133; 136, 131 |
| | Index the plan's rows in `hashtable` instead of a map | 135, 133; 134, 130 |
| | Do not merge pages with large attributes until they are empty | 135, 133; 124, 132 |
| Reads of 21 MB | **Send a frame in parts of 512 KiB, one in each cycle of the event loop** | 80; 60 |
| Opening 900,000 sessions | **Count fences toward a shard's memory** | 80; 100. The peak fell from 1,438 to 1,250 MiB, and a restart from 3.2 to 0.8 s. |
| | **Evict fences in steps** | 123; 121 and 99. In the 8 s afterwards, 37; 22 and 23. |

The three attempts for moves gained nothing. 15fbbcd has them, and they were removed. A move's cost is spread out: on a loaded host each replica executed for about 58 ms, in reading and copying 21 MB of attributes into the plan,
the vote, the parts, the pages and the history. No one of them takes more than a quarter. The bottleneck is that the attributes move with their items, in one step of each shard.

The next two sections have further attempts. Four clusters ran side by side on 8 cores each, with probes that logged every step above 8 ms.

### Reads of 21 MB

Each run has 50 reads. **The target of 50 ms is met in some runs only.**

| Attempt | Bottleneck | Bystanders' p99 of each run, ms | 10 reads, s |
|---|---|---|---|
| None | | 53; 77; 44; 58 | 1.6 to 1.9 |
| **Copy the fetched views into the response without decoding them** | Decoding and encoding took 25 ms a read on a loaded host | 93; 73 | 1.6 to 1.7 |
| **The SDK allocates a frame above 4 MiB at once** | Its buffer grew in steps of a quarter | 19; 65 | 1.2 to 1.4 |
| **Both** | | 22; 18; 212; 81; 52 | 0.8 to 1.1 |
| Both, and the gateway copies the response outside its connection's mutex. Not kept. | The event loop waits for that mutex | 104; 64 | 0.9 to 1.1 |
| Diagnosis: no change but 256 MiB of live heap in the client's process | | 21; on a loaded host 21 and 21 | 0.9 to 1.3 |

The remaining bottleneck is the collector of the benchmark's own process, which holds both the reader and the bystanders. Its live heap is smaller than one response: a run had about 130
collections, against 26 to 47 with the larger heap. On a loaded host a timer in that process was up to 127 ms late, and one in a node at most 14 ms. A reader in a process of its own was not measured.

With both changes, 90 reads appended 72 MB of records to the three logs, or 208 MB with the padding of their writes. That includes about 34,000 actions of the bystanders. The results had 1.9 GB.

### Opening 900,000 sessions

Each row adds to the one before. **Without the last, the target of 50 ms is missed.**

| Attempt | Bottleneck | Bystanders' p99 of two runs, ms | Their maximum, ms |
|---|---|---|---|
| None | | 112; 151 | 233; 665 |
| **Keep the sessions sorted between checkpoints** | The start of a checkpoint sorted and looked up all of them: 58 to 110 ms on average, then 22 to 29, and about 50 in the next row | 67; 124 | 162; 203 |
| **Do not load a fence that is being replaced** | Lookups of fences in the store took 12% of the CPU | 68; 66 | 200; 188 |
| Count a fence as 640 bytes instead of 160, so that checkpoints come sooner. Not yet adopted. | Growing a table of up to 400,000 fences took up to 900 ms, and collections took 18% of the CPU | 41; 30 | 128; 84 |

Counting only a changed fence as 640 bytes gave 34, 36 and 39 ms on a slower host, where no change gave 45, and maxima of 90 to 131 ms against 639. It was dropped because
`TestFencesCountTowardTheMemoryThatStartsACheckpoint` fails with it.
