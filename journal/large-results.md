# Large results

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
