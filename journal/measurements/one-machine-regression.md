# Is one machine slower than with the first release?

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

Over a hundred commits followed 6646bba. At 300,000 actions/s, CPU and the worst window had to be no worse. All runs had `--stored-scale 0`.

## At 300,000/s

`peak-uniform` for 40 s, alternating. The first set had profiling and no checker. In the second, only the new build had the checker.

| Set | Build | CPU, µs | Worst window, ms | Wait for the host's CPUs, s |
|---|---|---|---|---|
| Busy host | 6646bba | 60.1; 58.9; 54.9 | 8,716; 6,980; 1,655 | 142; 135; 69 |
| | 090521f | 56.8; 71.4; 58.0 | 164; infinite; 7,602 | 23; 131; 37 |
| Quiet host | 6646bba | 60; 58 | 45; 42 | about 2 |
| | c2c083e | 61; 58 | 54; 42 | about 2 |

Below saturation the builds are level. In profiles, applying entries rose from 19.7 to 22.0 µs, of which about 1.5 µs appear to be contents versions, and system calls fell.
On the busy host 090521f left 389,605 and 6,162 calls unanswered, and 6646bba none. The cause was not established. The bots' bound on the pending calls of the busiest connection is a candidate.

## At saturation

Six clusters ran side by side on a quiet host, with 3 cores each, `--scale 0.15` and 20 s. Cells are thousands of commits a second.

| Build | 60,000/s offered, timeout 60 s | 110,000/s offered, timeout 1 s |
|---|---|---|
| 6646bba | 59.0; 58.7; 59.4 | 64.4; 68.6; 72.5 |
| Before the change below | 49.6; 56.8; 58.6 | 55.1; 57.2; 59.1 |
| A minimum limit of 2 MiB a processor | 52.6; 55.5; 59.6 | 53.6; 64.0; 63.6 |
| A queueing delay of 200 ms | 56.5; 58.9; 59.1 | 51.3; 55.8; 62.3 |
| A late linger of half of the batch's age | 54.5; 55.6; 59.1 | 53.5; 57.9; 58.1 |
| All three | 54.4; 58.4; 59.4 | 52.8; 57.0; 60.0 |

No constant closed the gap, so none was changed. The delay of 200 ms helps near capacity, but a flood would add it to everyone's latency.

Profiles showed the queue's cost for each request. Now a request behind its connection's lane needs no ticket, obstacle search or map lookup, a lane's requests
share allocations, and a transaction is decoded only when it starts. The three were measured together: queueing and releasing fell from 22% to 15% of the samples, in one run on a busy guest.

**The gain in throughput is within the noise.** In a flood of 165,000/s on 3 cores, 6646bba committed 75,600 and 71,400/s, the build before the change 55,600 and 60,500, and c2c083e
60,700 and 59,400. So about 18% are still missing. Refusing a request that would expire in the queue, before it is decoded, was not tried.

## The other runs of c2c083e

| Workload | Both runs |
|---|---|
| `peak`, 240,000/s | p99 22; 32 ms. Worst window 27; 45 ms. CPU 63; 65 µs |
| `contended`, 8 cores | p99 44; 32 ms. Worst window 126; 104 ms |
| `machine-loss` | Longest stall 280; 267 ms. p99 during the kill 59; 46 ms |
| `quorum-loss` | New calls normal after 2.6; 0.6 s, all after 4.6; 4.6 s |
| `gray-failures` | Longest wait 1,171; 1,114 ms. Longest stall 761; 789 ms |

[saturation.md](saturation.md) has the causes of the lower throughput and of the unanswered calls.

## Again, at c2b12ad

`peak-uniform --rate 300000 --duration 40s --skip-verification`, alternating, in this order. Every run committed 299,900/s and passed the audit, with no election and no unanswered call.

| Build | Seed | p50, ms | p99, ms | Worst window, ms | CPU, µs | Resident, GB a node | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|---|
| 6646bba | 1369690576 | 19.6 | 45.6 | 62.5 | 60.7 | 7.6 | 34 |
| c2b12ad | 291960955 | 18.0 | 53.2 | 101.4 | 64.4 | 8.7 | 5 |
| 6646bba | 834268570 | 12.4 | 26.5 | 45.8 | 56.9 | 7.6 | 1 |
| c2b12ad | 2582521274 | 15.8 | 44.0 | 64.8 | 61.5 | 8.7 | 5 |
| 6646bba | 1624370319 | 14.5 | 53.8 | 74.2 | 57.1 | 7.6 | 4 |
| c2b12ad | 682244234 | 13.4 | 29.4 | 37.6 | 61.1 | 8.7 | 1 |

**An action costs 8% more CPU, so that target is missed**: the medians are 61.5 and 57.1 µs, and the ranges do not overlap. The medians of the worst window are level, at 65 and 62 ms, and
each build met 50 ms once. The larger resident size matches the heap's population a quarter beyond its goal, up to the memory limit.

### Looking for the 8%

Four clusters ran side by side on shared cores of a guest with a load average of 50, three times: `peak-uniform --scale 0.1 --rate 30000 --duration 40s`, with `GOMAXPROCS=3` and
`--memory-limit 1GiB`. Their p99 was 0.1 to 12 s, so only the CPU within one column is comparable.

| Build | CPU, µs an action | | |
|---|---|---|---|
| 6646bba | 103.8 | 97.8 | 125.4 |
| f91c02a | 111.3 | 110.7 | 134.7 |
| With checkpoints every 30 s instead of 15 | 109.4 | 107.7 | 135.4 |
| With the accounts' own hash table again | 113.4 | 111.8 | 140.5 |

The gap reproduces. Checkpoints explain at most a quarter of it, and the hash table none, so nothing was changed. With three processors `GOMAXPROCS` cannot fall, so that rule is not needed for the gap.

One pair of profiles on that guest, at 40,000/s, had 66 s of samples for 6646bba and 76 s for f91c02a. Executing entries took 20.1 against 24.9 s, spread over many functions, and writing to clients 3.6 against 6.2 s.
Neither was traced further, and the second may belong to that smaller scale. The heap's population, the batch limit and notifications were not measured alone.

`peak` at 240,000/s then ran three times on f496354, for 30 s without the checker. p50, p99 and the worst window were 11.3, 34.8 and 43.5 ms; 12.5, 29.6 and 45.6; and 15.6, 77.3 and 91.6, at 62, 70 and 65 µs. A node had 8.17 GB resident.
