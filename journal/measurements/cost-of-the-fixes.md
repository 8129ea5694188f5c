# What the fixes after a3c38c8 cost

`meridian bench peak --stored-scale 0 --duration 40s --seed 1` ran three times for each commit, alternating, on a 32-core AMD EPYC guest that ran nothing else. Every run committed
59,900 to 60,030 actions/s, left none unknown, and passed the checker and the audit. The figures are in the order of the runs.

| Commit | p50, ms | p99, ms | Worst window, ms | CPU, µs an action |
|---|---|---|---|---|
| a3c38c8 | 6.5, 6.4, 6.3 | 12.1, 11.3, 11.2 | 13.2, 12.2, 12.2 | 130, 119, 115 |
| 3314a3a | 7.2, 7.3, 6.8 | 15.2, 13.2, 12.3 | 37.6, 15.3, 14.2 | 123, 124, 120 |

The median p50 rose by 0.8 ms and the median p99 by 1.9 ms, both beyond the release's range. The median CPU rose by 3%, within it. Which fixes caused that was not measured.

An earlier comparison, on a host with more steal, showed no difference beyond the release's range in CPU:

| Commit | p50, ms | p99, ms | Worst window, ms | CPU, µs an action |
|---|---|---|---|---|
| a3c38c8 | 8.4, 9.3, 7.3 | 18.2, 18.4, 14.6 | 22.5, 21.8, 17.4 | 137, 131, 130 |
| 3a03923 | 9.4, 9.5, 7.2 | 19.5, 18.8, 12.7 | 23.4, 22.7, 15.4 | 132, 134, 131 |

A later comparison ran on a noisier host, where the guest's processors waited 50 to 306 s in each run. Both commits missed the 50 ms once, and the runs show no difference beyond that noise:

| Commit | p50, ms | p99, ms | Worst window, ms | CPU, µs an action |
|---|---|---|---|---|
| a3c38c8 | 12.6, 7.4, 8.3 | 40.2, 16.5, 120.3 | 47.9, 22.4, 272.4 | 134, 124, 130 |
| a47e3cc | 8.4, 7.2, 8.3 | 25.9, 12.5, 86.0 | 35.1, 15.3, 147.5 | 131, 120, 127 |

With the budgets for each credential, the median CPU is 5% above the release's, beyond its range. The latencies are within the noise of the host, where the processors waited 23 to 59 s in each run:

| Commit | p50, ms | p99, ms | Worst window, ms | CPU, µs an action |
|---|---|---|---|---|
| a3c38c8 | 7.4, 7.2, 7.4 | 62.5, 15.5, 28.5 | 138.2, 19.7, 41.5 | 124, 119, 123 |
| e908ed7 | 7.3, 7.4, 8.2 | 39.4, 24.3, 37.4 | 67.6, 34.8, 57.6 | 128, 132, 130 |

The last comparison ran on a quiet host, where the processors waited 1 to 3 s in each run. The median p50 is equal, and the median worst window 0.9 ms higher. The CPU varies more between runs than between the commits:

| Commit | p50, ms | p99, ms | Worst window, ms | CPU, µs an action |
|---|---|---|---|---|
| a3c38c8 | 7.2, 7.3, 7.2 | 12.3, 12.4, 12.2 | 13.6, 13.3, 13.5 | 129, 129, 129 |
| 6748b3c | 7.3, 7.2, 7.2 | 13.3, 12.2, 12.4 | 15.3, 14.3, 14.4 | 141, 126, 125 |

**The heap.** `bench contended --scale 0.1 --stored-scale 0 --duration 10m` at 151c912 committed 8,200 actions/s. Each node's live heap grew from 483 to about 580 MiB. From the third sample to the last, the
largest parts of the growth were the pages of accounts and the history's index in memory.

At the full rate, at a47c5fa and with `--skip-verification`, it committed 79,925 of 82,514 actions/s beside other load. From 53 s to 594 s the three nodes' live heaps grew from 3,394, 3,404 and 3,431 MiB to 4,017, 4,033 and 4,145 MiB.
After 114 s, on the two nodes that were compared, about 400 MiB of the growth were the slabs of the ledger's state, and 70 MiB the history's cache of index nodes. The other load overloaded the machine from about 340 s to 480 s: the heaps peaked at
4.9 GiB and fell again, and the run had 968,681 unknown outcomes. The audit balanced.

**The fault workloads.** `meridian bench NAME --stored-scale 0 --duration 40s` ran once for each at 1cea64f, on 32 otherwise idle cores. All passed the checker and the audit, and left no action unknown.

| Workload | Committed, actions/s | p99, ms | Longest stall, ms |
|---|---|---|---|
| `market-crash` | 73,753 | 14 | 5 |
| `frozen-instance` | 59,940 | 15 | 14 |
| `rack-loss` | 59,763 | 65 | 73 |
| `machine-loss` | 59,983 | 202 | 271 |
| `quorum-loss` | 59,944 | 11,403 | 10,693 |
| `gray-failures` | 59,947 | 561 | 774 |
