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
