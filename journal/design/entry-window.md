# A window that allows for the commit delay

## Problem

A leader could have as much in flight as it executes in 15 ms. That keeps an overloaded shard's backlog in the proposer, where classes have shares. But an entry is in flight while it replicates too,
so a shard whose commits take 30 ms could be busy for only about half of the time. On [twelve machines](../measurements/where-the-time-goes.md), where steal delays commits, the slowest 1% of the actions waited 128 ms for an entry and 261 ms for retries.

## Options

| Option | Verdict |
|---|---|
| A larger constant | Not built. On a fast network it would all wait in the apply queue, ahead of a session's renewal |
| The least recent commit delay, as in BBR | Not built. It suits distance, but ignores a machine that is slow for some seconds |
| **15 ms plus twice the mean commit delay** | Chosen |

The delay ends when the entry is dispatched to the apply queue. If it included the wait there, a backlog would enlarge the window that causes it. Each sample counts as at most 100 ms, so the window never exceeds 215 ms of execution.
The factor of two is for the variance, and was not tuned.

## Measured

`peak --scale 0.1 --stored-scale 0 --round-trip 30ms --duration 8s --skip-verification` on a busy 32-core machine, three alternating runs of each, with only the factor changed.

| Shards, offered/s | Window | Committed, thousands/s | p50, ms | p99, ms |
|---|---|---|---|---|
| 1, 80,000 | 15 ms | 66, 42, 70 | 256, 2,605, 179 | 4,719, 11,665, 2,966 |
| | With the delay | 80, 80, 80 | 72, 72, 72 | 102, 98, 166 |
| 3, 60,000 | 15 ms | 59, 60, 59 | 76, 77, 74 | 184, 188, 176 |
| | With the delay | 60, 60, 60 | 76, 72, 73 | 185, 172, 175 |

So it matters only for a shard that is busy for more than 15 ms of each commit delay. I tried the second case first, and nearly took the change for useless.

On twelve machines at 600,000/s, two runs switched the factor every 3 s. The median second's p99 was 124 against 324 ms in the first, from only 6 and 7 seconds, and 112 against 105 in the second, from 22 and 24.

## Cost

In an overload, up to twice the commit delay more waits in the apply queue, where no class has priority. That was not measured by itself.
