# From 200,000 to 300,000 actions/s

## Problem

At 29ca756, `peak` committed 280,000/s at 71 µs an action, but with a p99 of 259 ms. The profile was flat. Even at 200,000/s, with a third of the cores idle, p99 was 65 ms.

## Method

A throwaway build logged, for every 100 ms and every process, the count, sum and maximum of each queue's waits and tasks, beside collections and the kernel's counters.
Comparing the slowest tenth of the periods with the faster half named the causes. Variants were switched at random every 500 ms within one run, as in
[latency.md](latency.md). Changes that cannot be switched were read from profiles, in which untouched functions varied by 5%.

- **74% of the slowest periods had a collection on some node.** Each node collected every 2.4 to 4 s. An execution trace showed why 80 ms of marking hurt: it took 3 of the
  10 processors, and write barriers cost the others another 150 ms, so the log's writer and the connections' readers waited for a processor.
- **At 290,000/s a bot fell 850 ms behind.** The last CPU spends over a quarter of its time on the disk's interrupts, and the bots' heaps grew into memory that the host had to supply.
- **In an overload, followers executed every entry**, because a leader with more pending transactions than inputs in 75 ms sent no delta.

## Kept

| Change | Its own effect |
|---|---|
| [Two rounds instead of three](../design/two-round-commit.md) | Trades 27% faster |
| The account map, eviction queues and dirty list hold addresses instead of 2 million pointers; free lists shrink (e18bc79) | Scanned in a cycle: 263 MB, then 134 to 208. Marking: 290 ms, then 140 to 255 |
| Deltas name slots by index; large pages are searched in two stages of prefetches (ad41ba9) | Searches and prefetches of pages 4.0 to 1.9 µs an action; about 1.5 µs net |
| Replies travel and are matched in batches (d0875fa) | `exchange.DeliverReply` 2.1 to 1.4 µs; the connections' readers 5.2 to 4.1 |
| Deltas and maintenance wait while every processor is busy (3473b15) | Mean latency of a trade during a collection: 37 to 33 ms, and 42 to 32, in two runs. The part for maintenance showed nothing by itself |
| Proposals reuse their buffers (the same commit) | They were 9% of all allocation |
| Bots avoid the last CPU, populate their heap, and prefetch; so does the SDK (504eafb) | A bot's worst delay in a typical 100 ms: 11 to 3 ms. Its CPU: 17 µs an action without the record, then 16 with it |
| 8 GiB by default on a large node (9bde836) | At 250,000/s, 8 collections in 50 s instead of 57 in 60 s. The price is that memory |
| An entry's commit confirms the reads before it (82efc89) | CPU -2.1%, trades -3%, at 60,000/s on 8 cores |
| Deltas of 400 ms in an overload (8a38109) | 230,000/s offered to 12 cores at half scale, one run each: the followers' share of execution fell from 40% to 2%, and the full rate held for 14 s instead of none. Both runs then fell to about 145,000/s |

[performance.md](performance.md) had declined to raise the memory limit, because that would hide the cause. What is left of the garbage is mostly log entries, whose
bytes the pending transactions, the votes and Raft's cache all share. Recycling those needs reference counts on the commit path, where a mistake corrupts data.

## Without gain

| Variant | CPU | Mean latency of a trade |
|---|---|---|
| Profile-guided optimization, on one of three nodes and then on the other two | -1.4% | |
| Each node on its own third of the cores; five runs | -1 to -4% | -4 to +1%; at 24 cores the slowest calls +4 to +14% |
| `GOMAXPROCS` of 8, 9 and 13 instead of 10 | -2 to -4%, -1%, +1% | -15 and +6%, -6%, +4%; with 9, a quarter worse during collections |
| Each apply queue locked to a thread | -2.4% | +21% |
| Rounds 1.3 to 2 ms apart; six runs | -4 to +2% | -10 to +8% |
| Eight entries in flight; four runs | -1 to +2% | -7 to +20% |
| A gateway cycle of 2 ms; two runs | -1 to -2% | -8 and +11% |
| Channel packets end a connection's pause; two runs | 0% | +3 and +7% |
| Each bot on one CPU | | -5 to +6% |

## What still misses at 300,000/s

A 60 s run on a quiet host had no second above 39 ms. **Three verified runs of 120 s then missed the limit.** They alternated with 29ca756, which ran without the checker, on the guest with steady CPU.

| Commit | Committed, thousands/s | p99, ms | Worst window, ms | CPU, µs |
|---|---|---|---|---|
| 29ca756 | 227; 250; 246 | collapsed after 44 to 54 s | | 93; 83; 84 |
| 0defd00 | 300 | 183; 72; 133 | 311; 256; 328 | 58; 56; 57 |

Most seconds had a p99 near 18 ms, between episodes of 2 to 14 s with up to 520 ms. I blamed the write-back of the bots' record, wrongly: it is in shared memory.
Those runs had no probes. Two runs with probes, on the other guest, had such episodes:

- One met 10 to 20% of CPU steal. It saturated after 22 s and fell to about 230,000/s. That led to the longer deltas.
- In the other, the virtual disk slowed from second 43 to 77 at an unchanged 370 MB/s: a flush took 1 ms instead of 0.15, and single log writes up to 205 ms.
  **The ledger did not recover when the disk did.** With the retries it committed about 260,000/s for the remaining 43 s. The run was ended before its check.

So the disk is the probable cause, and that is not proved. The next steps are to write less than 1.2 kB an action, and to make refusals and retries cheap enough that a
ledger near its capacity leaves an overload by itself.

A verified run on that other guest, just before 82efc89, had a p99 of 49 ms and a worst window of 79 ms, at 62 µs.

## Operations at 60,000/s

Two of three verified runs of `peak --with-operations` were slow from second 59 or 67, for 30 to 45 s, with worst windows of 69 and 204 ms. That is when the first segments are
archived and the compactions run. In the first, CPU was level, with no steal, and waits for I/O rose. The third run, and one with probes, did the same work with no slowdown.
So [background-work.md](../design/background-work.md) did not remove the cause. Slowing the backup, the archive and the compactions while the log's writes are slow was not tried.

## At 240,000/s

Three more alternating runs of 120 s missed too, on a host that was slower than before: p99 96, 70 and 46 ms, with worst windows of 494, 245 and 161 ms. 29ca756 committed only
203,000 to 232,000/s there. One verified run on the other guest passed, with a p99 of 27 ms and a worst window of 35 ms.

## After queueing and paced write-back

A probed run of 98739f3 slowed at second 43 again, with a log write of 30 to 40 ms in most periods of 100 ms, and without steal. The repeated second suggested a fixed cause. A rate limit and a
full host cache were [tested and not confirmed](../design/disk-sharing.md). A probed run of 004741e had no write above 22 ms. Its slow seconds had 2 to 9% of steal, and its fast ones none.

8d77c3e, which also has the [gateway's queues](../design/metastable-overload.md), then alternated with 98739f3. The older one ran without the checker.

| Commit | Committed, thousands/s | p99, ms | Worst window, ms | CPU, µs |
|---|---|---|---|---|
| 98739f3 | 300; 289; 300 | 133; 8,159; 5,636 | 420; 11,928; 13,042 | 61; 59; 61 |
| 8d77c3e | 300 | 47; 69; 125 | 126; 229; 251 | 58; 56; 56 |

A slow second no longer grows into an overload. The limit is still missed, because a quarter of idle CPU does not absorb this host's slow periods.
