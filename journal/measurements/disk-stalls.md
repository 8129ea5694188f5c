# Why the syncs of all nodes stall together

## The slow seconds at 240,000 actions/s

`peak --stored-scale 0 --rate 240000 --duration 30s --skip-verification` alternated on a 32-core EPYC guest that ran nothing else. A probe read the kernel's counters every second.

| Commit | Worst window, ms | CPU, µs | Steal, cores | A write took 1 to 12 ms, not 0.2, in the seconds | MB/s then |
|---|---|---|---|---|---|
| 57a4dd7e | 11,338 | 86 | 0.1 to 2.2 | 11 to 29 | 280 to 400 |
| 98d9846c | 6,128 | 85 | 0.5 to 4.0 | 15 to 27 | 270 to 420 |
| 57a4dd7e | 313 | 78 | 0 to 6.6 | None | |
| 98d9846c | 228 | 78 | 0.1 to 3.2 | 21 to 27 | 250 to 400 |
| 57a4dd7e | 1,516 | 78 | 0 to 1.1 | 15 to 17 | 290 to 380 |
| 98d9846c | 467 | 76 | 0 to 0.6 | 26 to 29 | 215 to 280 |

Nearly every second above 60 ms had a slow disk or about two cores of steal, or followed such a second. Without either, a second with a collection on all three nodes had a p99 of 50 ms, and the others 20 to 30, also during the checkpoints.
So checkpoints, merges, segment allocation and the growth of tables delayed no call by themselves. The nodes write 270 MB/s before their first checkpoints, and 320 to 550 during them.

## The disk does that without the ledger

Three processes wrote 128 KiB with `O_DIRECT` and `O_DSYNC`, and three 256 KiB with `O_DIRECT`, at fixed rates for 36 s. One run each, with no steal:

| MB/s | Blocks | A synchronous write, mean of a second |
|---|---|---|
| 390 | New | 0.7 ms for 20 s, which is 7.8 GB. Then 2.4 to 3.5 ms for 7 s, at 315 to 360 MB/s |
| 390 | The same 1.2 GB again and again | 0.5 to 0.8 ms throughout |
| 240 | New | 0.7 to 1.4 ms, and one write of 140 ms |

That is how a host behaves that caches the guest's writes and throttles it for its dirty pages. The host cannot be observed from the guest, and [an earlier test](../design/disk-sharing.md) on another day met no such limit.

## A disk with a fixed bandwidth

The real disk slows when it likes, so a throwaway build made all log writes and write-back requests of all nodes wait in one serial queue, from the third second of the load on. The files were in memory.
`peak --scale 0.25 --stored-scale 0 --rate 60000 --duration 30s --skip-verification` ran on 10 CPUs of a busy guest, once for each cell. The rates are a quarter of those above, but the requests are not, which overstates the latencies.

| p50; p99; worst window, ms | 85 MiB/s | 62 MiB/s |
|---|---|---|
| Before [the changes](../design/slow-disk.md) | 34; 132; 167 | 184; 8,585; 12,059 |
| One write-back request in flight | 26; 64; 73 | 89; 223; 356 |
| And compressed entries | 21; 51; 64 | 35; 95; 109 |

## 240,000 actions/s with the changes

**The target of 50 ms in every run is missed.** These runs also had the other changes up to 2e323e58, and did not alternate with a baseline.

| Worst window, ms | CPU, µs | The slow seconds |
|---|---|---|
| 5,407 | 86 | The first run on a new guest. For 4 s the nodes wrote little more than their logs, with 8 cores idle. Then they read 1 GB, and had no idle CPU for 15 s. Followers that catch up fit that; why they fell behind was not found |
| 56 | 81 | A slow disk for 3 s, with p99 of 49 to 62 ms, and a collection on one node, with 82 ms |
| 627 | 83 | A slow disk for the last 15 s. The p99 stayed at 50 to 130 ms until 2 to 5 cores were stolen as well |

## After the import of `market-crash`

Three runs of 98d9846c with the 200 million items, for 12 or 24 s without the checker, had worst windows of 20, 3,637 and 94 ms. The second had the profiler.

| Worst window, ms | The slow seconds |
|---|---|
| 3,637 | The disk took 250 to 530 MB/s for 7 s, and a write waited up to 377 ms on average. Committing checkpoints was the largest background work in the profile |
| 94 | 1.9 GB were written in 2 s, and 12 more cores were busy |

The import left each replica just below its limit of unwritten rows. By the code, the logins then take all 36 over it at about the same time, and such checkpoints are not paced. Their syncs
[queued their requests ahead of the log](../design/slow-disk.md#one-write-back-request-in-flight). An import now also [leaves fewer unwritten rows](../design/cold-memory.md).

With both changes, three runs of 20 s had worst windows of 39, 22 and 26 ms, and no second above 43 ms. They did not alternate with the earlier runs, and the two changes were not measured apart.
In each, five or six more cores were busy for the first 3 to 6 s, with no effect on the latency. Followers that still load the accounts of the logins are a guess.

## The CPU of an action

**It did not fall.** The profile is [as flat as before](cpu-per-action.md): the inputs of three replicas are 45%, system calls 14%, and apart from those and the prefetches no source line has 1.5%.

| Candidate | Result |
|---|---|
| A renewed `default.pgo`, from 299 s of samples | -1.9, +0.2, +0.1 and +0.5% of the replay, in four pairs on one CPU. One with the samples of 12 machines: +1.4, +0.5, -0.3 and -0.5%. It stays |
| Searches of pages, 2.7% on 12 machines | Nearly all in the last page, which is already prefetched. Not changed |
| The work budget and the accounting of cold memory | +1.9, +1.5 and -0.4% of a replay of entries of the previous version |

The runs above took 81 to 86 µs, against 76 to 85 for 98d9846c on another guest. At a third of the size, one profiled run each on a busy guest had 71.7 µs for 98d9846c and 72.8 for bdba1b63. There the inputs took 8% more samples, writes to clients 17% more,
and compression 0.9% of all, mostly after collections, which no longer start it. No alternating runs at the full rate settle whether the CPU rose.

## Checks

With the emulated disk at 20 and 25 MiB/s and 20,000 actions/s, the checker passed `cluster-restart` and `rolling-restart`. The nodes of the first compressed for two thirds of the time.
An earlier run of the second was interrupted by my limit of 100 s, before it had a result.
