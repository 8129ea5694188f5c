# Speed on the 32-core machine

## Problem

The [baseline](baseline.md) held 60,000 actions/s at 294 µs an action and a p99 of 79 ms. The targets were 300,000/s at
70 µs within 50 ms, on the way to an estimated floor of 40 µs. This entry covers what only the whole machine shows.
[batching.md](../design/batching.md), [client-protocol.md](../design/client-protocol.md) and [account-storage.md](../design/account-storage.md) have the
changes to each component, with their own gains.

## Method

An otherwise idle 32-core AMD EPYC guest, the ledger on 24 cores. Unless a row says otherwise it is one run of
`meridian bench peak --stored-scale 0 --skip-verification --rate R`, 15 or 20 s long. The host has other tenants: the
guest's CPUs waited for it between 0.1% and 8% of the time, and p99 follows that. Single runs find large effects only.

## Where the first version saturated

At e0f8bfe, 120,000/s committed in full at 167 µs and a p99 of 241 ms. I guessed that 12 shards were too few for 24
cores. Wrong: each node applies all 12, so there were already 36 apply goroutines, and more shards only add cross-shard
actions and shrink batches.

| shards, with 180,000/s offered | 12 | 24 | 48 |
|---|---|---|---|
| committed a second | 114,329 | 104,542 | 94,657 |
| CPU, µs an action | 187 | 208 | 233 |

## The tail was the collector

At 9e9657c and 120,000/s, the p99 of single seconds alternated between about 22 ms and 100 to 350 ms. `GODEBUG=gctrace=1`
showed a live heap of 2.3 GB under a goal of 3.0 GB, so a cycle every 2.5 s, each marking for 100 to 230 ms. The mark time
was cache misses on small objects, mostly accounts and their pages. With `--memory-limit 12GiB`, p99 was 52 ms against
354 ms, which confirmed it.

Raising the default would have hidden the cause. Accounts and pages now come from slabs (79091d0). The mark workers were
7.4% of the nodes' CPU in the profile of e0f8bfe and 2.8% in that of 428ade5, which also differ in other changes and in load.

## Three processes on the same cores

Each node saw 24 CPUs and ran 24 threads, so one node's collector could take every core from the other two.

| layout at 120,000/s | 9e9657c: p50, p99 in ms; CPU in µs | 428ade5: the same |
|---|---|---|
| 3 nodes, 24 threads each | 21.8, 97; 166 | 27.9, 161; 148 |
| 3 nodes, each on its own 8 cores | 26.0, 354; 163 | 18.3, 126; 134 |
| 3 nodes, 8 threads each | 10.8, 165; 154 | |
| **3 nodes, 10 threads each** | | 11.2, 32; 142 |
| 6 nodes, each on its own 4 cores | 10.9, 74; 146 | 20.6, 129; 141 |
| 6 nodes, 5 threads each | | 18.2, 42; 139 |
| 3 nodes on their own cores, 24 shards | 19.5, 1,614; 169 | |

Separate cores are cheapest, and won at 60,000/s (p99 14.5 against 21.9 ms), but near saturation the node with the
busiest leaders cannot borrow the others' idle time. A quarter more threads than the node's share keeps both, so the local
cluster now sets that. The first two rows of the second column had three times the CPU steal of the chosen one, so this table
overstates the gain. A node on its own machine is not affected.

## Against the baseline

`meridian bench peak --json` with every default, one run each, 45 minutes apart and not alternating.

| | p50, ms | p99, ms | worst window, ms | CPU, µs an action | import, s |
|---|---|---|---|---|---|
| `baseline` | 13.6 | 79 | 190 | 294 | 36 |
| 46b3d45 | 7.6 | 33 | 264 | 256 | 30 |

The p99 of a typical second fell from about 55 to 17 ms. The worst window got worse. The baseline's run had three times the CPU steal.

## Stalls after the import, as first seen

I tuned on the small world, to save the import's time, and expected the result to carry over. It did not. With 200 million
items, every run stalled in its first 15 s, also when the host was quiet:

| rate | longest stall | p99 of the affected seconds, ms |
|---|---|---|
| 60,000/s | 186 ms | 297, 322 and 276, in seconds 5, 6 and 13 |
| 90,000/s | 187 ms | 492, 1,532 and 573 in seconds 9 to 11; 136 and 249 in seconds 13 and 15 |
| 120,000/s | 121 ms | 193 in second 5, then 6,259, falling by a second each second |

The remaining 105 s of the first run had one second above 35 ms. The candidates are the compactions and the first checkpoint
after the import, on the one disk that also holds three logs. Neither has been tested. The last row looks like a second problem: a
stall over 100 ms shrinks the gateway's limit, and the refused calls then wait for a retry budget that refills by 4 tokens a second
([overload.md](../design/overload.md)). That too is an inference from the timeline.

The fault runs in [the manual](../../docs/performance.md) are of 46b3d45, except `machine-loss`, `market-crash` and `quorum-loss`,
which like the hot keys, `transfers` and the 8-core run are of a03bb8f. The first two of those had 7 to 9% CPU steal. An earlier
`rack-loss`, in which the rack did not return, reclaimed in 1.35 s with a background p99 of 27 ms.

The load curve, the PostgreSQL comparison and the lower rates of `hot-wallet` and `transfers` are of 8584163. On the small world it
committed 179,510 of 180,000 offered actions a second at 114 µs, where e0f8bfe had committed 114,329 at 187 µs (10 s and 20 s runs).

## The second round

[apply-path.md](../design/apply-path.md), [client-protocol.md](../design/client-protocol.md), [tail-latency.md](../design/tail-latency.md), which explains the stalls above, and
[latency.md](latency.md) have each change. These are the whole machine's figures. Each pair of rows alternated three times on a guest
with steady CPU, with fresh seeds and **without the checker**. That guest's host still varied from one pair to the next.

| `peak` | commit | committed, thousands/s | p99, ms | CPU, µs |
|---|---|---|---|---|
| small, 180,000/s, 10 s | 9e48f08, the baseline | 44; 41; 46 | 60,031; 52,429; 46,137 | 516; 567; 507 |
| | 92becc4 | 180; 180; 179 | 139; 94; 99 | 110; 109; 110 |
| small, 180,000/s, 15 s | 92becc4 | 168; 180; 180 | 3,260; 158; 204 | 122; 108; 111 |
| | 8c7f95a: event loops, resident heap, direct I/O | 180 | 56; 177; 74 | 100; 97; 102 |
| small, 260,000/s, 15 s | 8c7f95a | 254; 260; 260 | 1,147; 187; 344 | 83; 80; 81 |
| | 2b9856f: deltas, idle priority | 260 | 42; 34; 30 | 60; 60; 58 |
| default, 300,000/s, 60 s | 8ecaa85 | 258; 286; 279 | all collapsed | 82; 69; 72 |
| | 6347d0d | 259; 258; 284 | all collapsed | 78; 82; 67 |
| default, 260,000/s, 65 s, a noisy host | 718d0db with 8 GiB | 209; 260; 260 | collapsed; 55; 64 | 90; 61; 62 |
| | 718d0db with 4 GiB | 215; 243; 209 | all collapsed | 94; 78; 96 |
| default, 260,000/s, 60 s | 718d0db | 249; 232; 260 | 6,324; 34,865; 68 | 78; 86; 68 |
| | e283106: one compaction at a time, deltas kept in overload | 260 | 60; 162; 120 | 67; 68; 70 |
| default, 60,000/s with operations, 45 s | 92becc4 | 60 | 3,391; 59; 25 | 244; 233; 252 |
| | 3f2a7ca | 60 | 41; 17; 18 | 136; 132; 139 |

With 60,000/s on 8 cores (small, 15 s), the pairs' p99 in ms were: 92becc4 249, 13,107, 193 against 8c7f95a 356, 206, 90; 8c7f95a
178, 70, 165 against 2b9856f 23, 20, 23; 718d0db 21, 25, 26 against e283106 28, 22, 20. So closer rounds and the shorter linger show
no gain there, and the CPU went from 94 to 97 µs. They are candidates for removal.

At 937a1d5, which still had idle priority, `transfers` held 400,000/s on 12 cores at a p99 of 24, 28 and 27 ms, and `hot-wallet` 100,000/s at 19, 19
and 69 ms. The verified runs of 2109b3b on the ordinary guest gave 62 and 42 ms. How much of that is the host and how much the
removal of idle priority is not known.

**Short runs misled us again.** 260,000/s within 50 ms for 15 s on the small world suggested that 300,000/s was near. With the default
world every run at that rate collapsed after 20 to 51 s, when compactions, merges and evictions began and followers fell back to
executing. The fixes hold at 260,000/s; 300,000/s was not tried again. Likewise the 45 s runs with operations covered only the first 34 s of a
75 s backup. The verified 120 s run was slow from about 30 s into its backup, with a p99 of 105 ms, and that is not diagnosed.

The verified runs in [the manual](../../docs/performance.md) are of 2109b3b.

## Not done in that round

No maximum was found with `--find-max`, and no figure of `peak` is the median of three 120 s runs. The PostgreSQL comparison and the
path costs were not repeated. The next steps: the collector's 550,000 objects, since more memory cut the CPU clearly; the later part of a backup;
the event loops, which are still a quarter of the CPU at 60,000/s.

[tail-at-300000.md](tail-at-300000.md) continues from here.
