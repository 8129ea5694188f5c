# The published runs on separate machines

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

Machines have 8 cores, and runs last 30 s with `--stored-scale 0`. Cells are p50, p99 and the worst window in ms, then CPU in µs an action. 6646bba ran its `peak`, which is today's `peak-uniform`.

## 6 and 12 machines

`3287de8` alternated with 6646bba on the same machines, in the order of the rows. The two clusters ran at the same time, with 6 and 10 load machines.

| | 6 machines, 60,000/s | Raw round trip: p50, p99 | 12 machines, 200,000/s | Raw round trip |
|---|---|---|---|---|
| New | 18.3, 44.5, 54.5; 185 | 4.2, 14.3 | 35.3, 90.6, 137; 158 | 2.6, 14.7 |
| 6646bba | 25.2, 49.2, 57.3; 168 | | 33.3, 120, 277; 127 | |
| New | 18.3, 46.3, 51.5; 183 | 3.8, 12.0 | 30.1, 50.4, 58.1; 152 | 2.0, 8.4 |
| 6646bba | 25.9, 48.4, 55.0; 177 | | 34.0, 194, 387; 130 | |
| New, and the checker passes | 15.2, 39.4, 47.6; 173 | 3.0, 9.3 | 33.5, 62.7, 72.7; 151 | 2.4, 12.7 |
| 6646bba | 20.4, 42.5, 47.9; 172 | | 43.8, 134, 222; 127 | |

On 6 machines the median is a quarter lower, and the tail hardly. On 12 the worst window is a quarter of the first release's, for a fifth more CPU, since [followers execute](delta-bandwidth.md) there.

| Then, on the same machines | | Raw round trip |
|---|---|---|
| 6, `peak`, 60,000/s; the checker passes | 15.2, 33.3, 38.1; 184 | 2.7, 6.5 |
| The same | 17.3, 41.2, 48.6; 177 | 3.5, 10.2 |
| The same | 17.4, 39.9, 45.3; 187 | 3.4, 9.7 |
| 6, `peak`, 30,000/s | 12.7, 30.3, 35.1; 303 | 2.3, 7.3 |
| 12, `peak`, 140,000/s; the checker passes | 34.6, 77.3, 86.5; 190 | 2.6, 15.7 |
| 12, `peak`, 60,000/s | 17.3, 52.2, 93.2; 313 | 2.9, 12.9 |
| 12, `peak-uniform`, 300,000/s | 46.6, 129, 151; 118 | 4.0, 23.9 |
| 12, `peak-uniform`, 560,000/s, 20 s | 492,000/s commit; 103 | 8.8, 32.1 |

`peak` is not easier than `peak-uniform`: its runs came later, when the raw round trip was lower. **On worse machines the limit is missed.** An instrumented build on six with 0.2 to 1.6 cores of steal had 36, 111 and 175 ms, at a raw p99 of 32 ms.

## 48 machines

One run each, and none alternating with 6646bba, whose figures are from other machines.

| Build | Run | Result | 6646bba |
|---|---|---|---|
| `de91657` | `market-crash --stored-scale 10`, 80 s, 10 load machines | 19.6, 59.4, 71.2; 712. The import took 95 s. The checker passes on 13.6 million records, and the audit on 2.0 billion items | Worst window 97 ms without the crash |
| `3bcb779` | 96 shards, 1,300,000/s, 20 s, 16 load machines | 1,245,000/s commit, with a p99 of 9.7 s; 140 | 877,000/s on 48 shards |
| `3bcb779` | Then 1,000,000/s, 14 s | 980,000/s commit: 72, 4,686, 8,290; 154 | |

[Fixed cost](../design/fixed-cost.md) has 60,000/s on 48 machines, and [the connection storm](../design/connection-storm.md) has 1,008 nodes and 200 machines.

## The targets that are missed

| Target | Measured | Attempts | Bottleneck |
|---|---|---|---|
| 6 machines: p50 16 ms, worst window 35 | 18; 52 | [Routing, a host router](../design/routing.md), [longer rounds](../design/rounds.md), [one-round commit](../design/one-round-commit.md), [fewer processors](../design/fixed-cost.md) | An order's four round trips, at a raw p99 of 9 to 14 ms |
| 12 machines: 300,000/s within 50 ms | No rate; 151 ms there | [No deltas, longer pauses, linger, Reno, more shards](delta-bandwidth.md) | The tunnel's delay at 15,000 packets a second, and machines with steal |
| 48 machines: 1,000,000/s within 50 ms; 1,500,000 saturated | No rate; 1,245,000 | [Routing](../design/routing.md): 655,000/s; forwarding without relays: 860,000/s; no deltas, 96 shards and [cheaper admission](saturation.md) together: 1,245,000/s | The same. On 12 machines, saturation is one shard's apply queue on the slowest machine; on 48 that was not traced |
| 48 machines: 400 µs | 831 | [Processors, rounds, polling](../design/fixed-cost.md) | The cost of each packet, sync and wakeup |
| 2 billion items: worst window 50 ms | 71 | Those above; the size of the world adds nothing, since the median second without it had a p99 of 54 ms too | As on 12 machines |
| 1,008 nodes: p99 80 ms | 205 | [A link budget, no detours for relayed frames](../design/connection-storm.md), fewer processors: one run with all three. Two runs that switched pauses and rounds gave no report | Up to three relays in each direction, on machines that spend 5 cores on them |
