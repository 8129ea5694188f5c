# Which tuning pays by itself?

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

Three hand-written hash tables, the raw socket calls in the server and most prefetch calls outside the apply path had no measured gain of their own. Each is worth 1% of the CPU
or less, and two runs of one build differ by 2 to 5%. a0c4a71 has the switches, the variants and the scripts, for d213568. All figures are from an otherwise idle 32-core AMD EPYC guest.

## Prefetch calls and raw socket calls

Every process switches each optimization on or off at random for 50 ms, and does the opposite for the next 50 ms. A robust regression of the difference in CPU time on the switches gives
each one's effect. Two clusters ran `peak --scale 0.5 --stored-scale 0` side by side on 12 + 4 cores, three times for 55 s at each rate: 3,000 pairs of time slices a column.
Cells are the **change of CPU without the optimization**, in percent.

| Optimization | Nodes, 100,000/s a cluster | Nodes, 30,000/s | Bots, 100,000/s | Bots, 30,000/s | Choice |
|---|---|---|---|---|---|
| Standard error | 0.11 | 0.09 | 0.13 | 0.14 | |
| Control: a switch that does nothing | -0.09 | -0.03 | -0.04 | -0.10 | |
| Raw calls in the event loops | +0.98 | +0.91 | +0.84 | +0.51 | kept |
| Raw calls in the transport | +0.38 | +0.80 | | | kept |
| Prefetch of a loop's connections | +0.48 | +0.37 | +1.17 | +1.40 | kept |
| Of the gateway's exchanges | +0.33 | +0.18 | | | kept |
| Of the SDK's calls and handlers | -0.24 | -0.06 | +2.88 | +1.04 | kept |
| Of the bots' players | -0.03 | +0.04 | +1.69 | +0.67 | kept |
| Of the router's pending calls and sinks | +0.11 | +0.03 | | | kept, see below |
| Of the reads' payloads | +0.11 | +0.18 | | | kept, see below |
| Of the reads' accounts and books | +0.23 | +0.01 | | | kept, see below |
| Of the waiters of handoffs | -0.10 | -0.03 | | | **deleted** |

Nodes do not run the SDK, so its -0.24 shows how large a chance result can be.

**Deleting all that was within the noise was wrong.** With the last four rows on one switch, and reads decoded one at a time, the nodes took 0.39% more CPU (standard error 0.14; 1,500 pairs at
100,000/s). That is about the sum of the rows, so only the one without a gain at either rate was deleted.

Without the prefetch in a checkpoint's write loop, the store's `BenchmarkCheckpoint` took 245 ms (220 to 282) instead of 241 (214 to 263), in six runs. That is weak evidence. The call is kept, because
the best, median and worst runs were all slower without it.

## Hash tables

Variants ran side by side on separate cores, six runs each. Cells are the median and the range. The clusters ran `peak --scale 0.125 --stored-scale 0 --rate 22000` for 15 s on 3 + 1 cores.

| Measure | Three tables | Accounts in `hashtable.Table` | Books' indexes in `hashtable.Table` | Go maps behind `hashtable.Table` |
|---|---|---|---|---|
| Nodes' CPU, µs an action | 105.8 (101.3-107.8) | 105.8 (104.6-106.7) | 105.5 (103.9-107.2) | 106.4 (103.9-107.8) |
| Share of `ledger/` in their profile, % | 38.3 (37.1-40.9) | 39.7 (37.6-41.2) | 38.6 (37.8-40.3) | 40.9 (38.0-41.4) |
| `BenchmarkActions`: payment, ns | 1,170 (1,009-1,217) | 1,218 (1,162-1,313) | | 1,086 (986-1,188) |
| Reserved payment | 1,423 (1,182-1,558) | 1,298 (1,272-1,399) | | 1,238 (1,066-1,410) |
| Consume | 3,165 (2,812-3,308) | 3,022 (2,953-3,344) | | 2,932 (2,707-3,111) |
| Read of wallets | 492 (423-517) | 499 (477-550) | | 455 (423-514) |
| `BenchmarkOrders`: hot book, ns | 1,027 (966-1,178) | | 1,053 (1,009-1,112) | |
| Deep book | 1,299 (1,204-1,422) | | 1,336 (1,219-1,399) | |
| 1,000 books | 2,783 (2,646-3,230) | | 2,868 (2,663-3,050) | |
| `BenchmarkCancelAndReplace` | 2,502 (2,334-2,664) | | 2,464 (2,162-2,527) | |
| Longest placement while a book grows to 1.5 million orders, ms | 2.1 (1.3-2.3) | | **108 (101-125)** | |

- **The accounts' own table is deleted.** The differences go both ways, and the ranges overlap. Other goroutines ask whether an account is resident before a checkout, which now takes a lock. The
  measured variant had a mutex. The final one only tries a read lock, so that a rehash never delays them.
- **The books' index stays.** It is no faster on average, but it rehashes one of 256 partitions at a time. One table stalls the shard for twice the latency limit.
- **`hashtable.Table` stays.** Go maps are as fast or faster where the table is in the CPU cache, as in `BenchmarkActions`. In a cluster, `ledger/` had a larger share with them, but the ranges overlap, so
  these runs do not establish a gain. A Go map's slot cannot be prefetched, which [the apply path](../design/apply-path.md) relies on.
