# Runs on many machines before the first release

[scale.md](../design/scale.md) tells what happened in them. Each figure is one run on 8-core guests with 32 GiB, in three racks, with TLS and fsync. An idle round trip took 2.6 ms, and CPU steal reached 13%.
No run met a p99 of 50 ms. The two fault runs are of `2109b3b`, and the others of `92becc4` or earlier, when a trade needed 6 round trips.

## The full world

48 machines and 48 shards, with `--stored-scale 10`: 2.0 billion items and 40 million wallets, 3,000 instances, 400,000 players.

| Run | Result | Checker |
|---|---|---|
| Import | 76 s and 148 s in two runs. An item takes about 12 bytes on each replica | |
| Audit of every item | 144 to 173 s | passes |
| `market-crash`, 60 s | All 25,000 sells/s commit, 73,732 actions/s in all. p50 30 ms, p99 77 ms; settlement p99 83 ms | passes |
| `peak`, 150 s, with a frozen instance, a takeover, and then the loss of a rack and 300 instances | 59,765/s; p50 43 ms, p99 422 ms. None of 858 stale attempts commits. The frozen instance's 9,864 items are back in 0.6 s, and the rack's 47,871 players have theirs in 4.5 s. No other session is lost | passes, with `--clock-error 50ms` |
| The same on an earlier build | p99 2.0 s, and 12.8 s for the rack's players | inconclusive: [the load machines' clocks differed](../design/scale.md#7290-violations) |
| `peak`, 10 min | Holds 60,000/s. On one load machine, the median second has a p50 of 28 ms and a p99 of 77 ms | not run |
| `peak --rate 120000`, 30 s, one rack down | Seen from one of 16 load machines, with no merged report: its share commits, at a p50 of 34 ms and a p99 of 118 to 198 ms in the last 22 seconds | not run |

## Scale-out

`peak --duration 15s --skip-verification`, with the audit but without the checker.

| Machines | Offered/s | Committed/s | p50 ms | p99 ms | CPU µs an action |
|---|---|---|---|---|---|
| 3 | 30,000 | all | 28 | 58 | |
| 3 | 60,000 | all | 32 | 98 | 153 |
| 3 | 90,000 | 75,000 | saturated | | |
| 12 | 60,000 | all | 31 | 89 | |
| 12 | 240,000 | all | 46 | 231 | 149 |
| 12 | 360,000 | 272,000 | saturated | | |
| 48 | 240,000 | all | 55 | 257 | 364 |
| 48 | 480,000 | 431,000 | saturated | | 266 |

The saturated rate grows at 91% of linear from 3 to 12 machines, and at 40% from 12 to 48. The targets, 70% and 1,000,000
actions/s, are missed. With more peers, fewer messages share a packet, so each action costs more system calls and more work in the tunnel.

## Growth, faults and long runs

| Run | Result | Checker |
|---|---|---|
| 3 to 12 machines and 6 to 24 shards, at 30,000/s | Longest stall 976 ms, p99 129 ms | passes |
| 6 machines of 4 cores, 3 replicas, 25,000/s: power losses, partitions, old, slow and full disks, clock jumps | No unknown outcome. Longest stall 24 s; 837 of 3,000 sessions expired | passes |
| 5 machines of 4 cores, 5 replicas, 15,000/s: power losses and old disks | 24 unknown outcomes, probably because another power loss hit while they were being resolved. Longest stall 73 s; 366 sessions expired | passes |
| 6 machines, 60,000/s for 45 min, default memory limit | Memory stays at 3.6 GiB and the WAL at 200 to 300 MiB, with no election. p99 is 110 ms and is not level: that of the median second rises from 44 to 98 ms in the last 30 minutes | not run; the audit passes |

## Without relays

| Cluster | Connections of the median node: idle, loaded | Result |
|---|---|---|
| 200 machines of one core, 12,000/s | 7, 270 | The checker passes. p50 46 ms, p99 1.5 s, 41 elections without a fault |
| 1,008 nodes on 48 machines, 336 shards | 3, 680 | **Fails.** The cluster forms and is stable when idle. While 400,000 players log in, connection attempts time out, shards lose their leaders and sessions expire. It had not recovered two minutes later |

## Relays on one machine

`meridian bench WORKLOAD --nodes N --machines M --shards S --rate R --scale 0.05 --stored-scale 0`, one run each of 12 to 40 s. The checker
passes in each, and no outcome stays unknown. "Direct" is a build without relays. The counts are the kernel's, before any fault, and include Raft.

| Workload | Nodes, machines, shards | Actions/s | Connections of the median node | A machine's sockets to others | Packets between machines an action | p50, p99 ms | Longest stall, ms |
|---|---|---|---|---|---|---|---|
| `rack-loss` | 192, 12, 36 | 1,000 | 16 | 74 | 33 | 18, 336 | 657 |
| The same, direct | | | 138 | 1,689 | 41 | 11, 397 | 926 |
| `peak` | 144, 12, 48 | 1,500 | 17 | 80 | 27 | 38, 190 | 196 |
| The same, direct | | | 103 | 1,300 | 39 | 17, 110 | 159 |
| `machine-loss` | 48, 48, 16 | 1,000 | | | | 16, 74 | 588 |

The nodes kept about 80% of their cores busy, so each hop waited for one. An action cost 5 to 12 ms of CPU, and relays changed that by under 4%. It is so high because a shard that
commits 30 to 60 actions a second batches nothing.

## The first release

`peak` on 6646bba, one run of 15 to 60 s each. 1,008 nodes on 48 machines, with relays, held 60,000 actions/s at a p99 of 190 ms and 2,849 µs an action, and lost a rack with a stall of 662 ms and no lost session.
48 machines with 2 billion items held that rate at a p99 of 70 ms (97 in the worst window) and 955 µs, and saturated at 877,000 actions/s. 12 machines saturated at 421,000.
