# The baseline

The baseline is commit 9e48f08, the first that was measured doing the main job from start to finish at
one-machine size. Later versions are compared with it.

`meridian bench peak --json`, with every default, on a 32-core AMD EPYC guest: three nodes and 12 shards on 24 cores,
the bots on 8, TLS on, 120 s, seed 1463936267. One run.

| figure | value |
|---|---|
| instances, online players, stored items | 3,000; 400,000; 200,433,123 |
| import | 36 s |
| offered and committed actions a second | 60,000 and 59,966 |
| reads a second | 60,601 |
| p50, p99, worst p99 of a type in a window | 13.6, 79 and 190 ms |
| read p99, longest stall | 42 and 163 ms |
| ledger CPU an action, bot CPU an action | 294 and 53 µs |
| peak memory of a node, and of all three | 3.65 and 10.9 GB |
| disk of all three nodes after the run | 19.9 GB |
| cross-shard actions | 43.5% |
| rejected, unanswered, unknown | 2,506 (all cancellations of filled orders), 0, 0 |
| checked, audited items, violations | 19,822,896; 200,494,461; 0 |

It holds the rate and passes the checker, but misses the 50 ms limit: the p99 of single seconds ranged from 19 to 322 ms.
The guest's CPUs waited 312 s for the host's during the 244 s of the command, 4% of their time, so some of that tail is
the machine's. [performance.md](performance.md) has the later comparisons.
