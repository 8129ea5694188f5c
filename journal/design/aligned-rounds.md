# Aligned rounds

**Problem.** On 12 nodes, `peak` at 120,000 actions/s cost 150 µs an action, against 80 on three nodes at twice the rate. On 12 machines, loot had a median of 33 ms, although it needs one consensus round.

A forwarded call passed these waits, each with a rule of its own:

| Wait | Rule | Mean on 12 machines, ms (computed) |
|---|---|---|
| The gateway's cycle, in and out | Each millisecond, with 32 active connections | 1 |
| The write pause, to the leader and back | 150 µs for each peer, from 1 to 4 ms; 1 ms above 8,000 frames a second | 1.6 |
| The proposer's round | From the sync and commit latencies, 0.5 to 5 ms | 1.5 |
| The log's group commit | The sync in progress | 0.7 |
| The linger | Until nine in ten batches would be complete, at most 24 ms | About 9 |
| The SDK's cycle | Each millisecond | 0.5 |

**Loot's median was the linger's limit.** A batch is complete only when its actions on two shards are, which took over 24 ms there. So every answer waited until its batch was 24 ms old, and the client's round trip and the cycles
make that about 30. The path itself has three round trips and not two, since clients of a busy node do not route. This is inferred from the code and the recorded figures, and was not measured on those machines.

## Method

*Quiet* runs are `peak --stored-scale 0 --skip-verification` for 8 to 10 s on a 32-core AMD guest, 24 cores for the nodes, once each unless a cell has two figures. Equal runs differed by 2 to 5%. The guest's wakeups and
disk requests are expensive: by the profile, a write to a peer cost about 40 µs and a sync over 100. *Paired* runs are two clusters at the same time on a busy Intel guest, which resolves about 1.5%.
Only the section on separate machines has figures from those.

## One write for each peer, two phases

If nodes write and propose at the same instant, a call that is written in one round is proposed in the next, and waits twice. With the proposal just after the arrivals, it waits once, so a round can be twice as long at the same latency.
The delay of the arrivals is not configured. Each node counts them in 32 parts of the round, and proposes where they wait least in total. That also absorbs clock errors, and ignores one late peer.

| 12 nodes, 24 shards, 120,000/s, quiet | CPU, µs | Packets an action | p50; p99, ms |
|---|---|---|---|
| Before | 155, 150 | 1.39, 1.62 | 25.6; 44.8, and 18.2; 35.1 |
| Rounds of 2 ms, with CPU steal | 149 | 1.67 | 27.5; 62.7 |
| 4 ms, with steal | 143 | 1.43 | 26.9; 74.2 |
| 4 ms | 136 | 1.17 | 15.5; 26.2 |
| 4 ms, not aligned | 141 | 1.19 | 19.2; 27.8 |
| 4 ms, with Go's timers alone | 136 | 1.25 | 17.4; 27.5 |
| 8 ms | 114 | 1.03 | 24.3; 33.8 |
| 8 ms, and heartbeats wait for the appends | 111, 110, 109, 107 | 1.00 to 1.09 | 23.6; 34.8 |
| That, and one goroutine writes to all peers (kept) | 103, 105, 106 | 1.04 to 1.06 | 23.6; 34.6 |

| 3 nodes, 12 shards, 240,000/s, quiet | CPU, µs | p50; p99, ms |
|---|---|---|
| Before | 79.7 | 13.5; 41.7 |
| 2 ms (kept) | 76.6 | 13.3; 24.3 |
| 4 ms | 74.7 | 17.7; 28.5 |

At 60,000/s, three nodes took 111 µs with a median of 8.3 ms, against 133 µs and 7.2 ms for 3ff4562. That build has other changes too, as have the later rows of the first table.

So the right length depends on what a round costs against the node's cores, and not on the disk or the network. The rule spends 900 writes a second for each processor, and counts a round's consensus as 12 writes.
It gives 8 ms for the first table, 2 for the second, and 3 for 12 machines of 8 cores, where [a pause of 3.3 ms](../measurements/delta-bandwidth.md) had been better than one of 1.65.
**The price is latency where a node has few processors**: 6 ms of the median in the first table. On an idle cluster, the median was 1.3 ms against 1.8 before, because no round follows another at a minimum distance.

The old rule also kept a shard's 12 entries in flight from filling up on a slow link. A plain limit of 64, which came first, was wrong: 64 expensive entries would put a second of work ahead of a session's renewal. And the
other limit, 512 calls, is reached after 20 ms at the 25,000 calls a second of a shard on 12 machines, which is about the p99 of their round trip. The calls behind a late commit then wait for it, and for their own. So beyond the old
limits, a shard may now have in flight what it executes in 15 ms. In a paired run with `--shards 3 --rate 45000 --round-trip 30ms`, the median fell from 95 to 77 ms and the p99 from 281 to 243, for 76 µs an action instead of 71.
The reclaim of `rack-loss --scale 0.15` took 0.28 s against 0.36.

**Writing without a wakeup.** The scheduler's goroutine encrypts and sends each link's frames itself, and leaves to the link's goroutine only what the socket does not accept. That saved 4% on the quiet guest, and in three paired runs
at 30,000/s on the other, -1%, 1% and 3%.

**Timers.** An idle Go process sleeps for whole milliseconds, plus the timer slack of 0.5 ms. A `timerfd` in the runtime's poller ends the sleep on time. Its gain in the table is within the noise, on cores that were 70% busy and so rarely slept.
It stays because rounds of 0.5 to 2 ms have no meaning without it.

**A wrong profile.** With rounds of exactly 8 ms, the event loops had 20% of one profile and 11% of another, at nearly the same total. The likely cause is that samples are taken at the kernel's tick, which kept its phase in the round.
The unit is now 990 µs.

## An early write of responses

A second write for each batch, at the age that saves the most waiting by a histogram of the answers' ages, if 2.25 times the node's batches are within its limit. The estimate of a batch's latency may now reach 32 ms, so that
the slow answers still share one write. No answer waits over 24 ms.

| Quiet, 12 nodes, `--scale 0.25 --rate 150000 --round-trip 3.5ms` | CPU, µs | Packets | p50; loot's p50, ms | The median's linger |
|---|---|---|---|---|
| Before | 106 | 0.86 | 44.0; 38.9 | 4.1 |
| Rounds of 3 ms | 108 | 0.72 | 43.8; 41.7 | 7.5 |
| And the early write (kept) | 104 | 0.76 | 40.4; 37.1 | 4.8 |
| That, with 2 ms | 110 | 0.83 | 40.7; 37.9 | 5.2 |
| That, with 4 ms | 101 | 0.69 | 40.2; 37.1 | 5.1 |

The proxy was overloaded in those runs. It added about 2 ms to each crossing, and the p99 was 200 to 260 ms in all. No linger at all, at 120,000/s on loopback with rounds of 4 ms, gave a median of 11.5 ms for 1.70 packets an action, against 15.5 and 1.17.
It had [lost on separate machines](../measurements/delta-bandwidth.md).

At 40,000/s and `--scale 0.02`, where clients route and the proxy keeps up, rounds of 3 ms had 1.99 packets an action against 2.20 for 3ff4562. Loot's median was equal, 15.7 ms, and **a trade's was worse**: 30.3 against 27.4,
with a p99 of 39.4 against 38.1. A consensus round that just exceeds a multiple of the interval waits for the next.

**The floor.** With a round trip of 3.5 ms and syncs of 1.5, a forwarded action on one shard needs 12 ms without any wait or execution, and one on two shards 19. Rounds of 3 ms, execution and the cycles make that about 18 and 27.
As 45% of `peak` takes two shards, its median is near the slowest actions on one. So a median of 18 ms needs clients that route, which costs about ten times their packets.

## Many nodes

A round grows with the peers up to 8 ms, which bounds a node's writes at 5,500 a second on 24 nodes and 6,400 on 48. The old pause allowed 11,750 there.

| 48 nodes, 48 shards, `--scale 0.02 --rate 40000`, one run each on the busy guest | CPU, µs | Packets an action | p50; p99, ms |
|---|---|---|---|
| Before | 332 | 5.89 | 16.6; 45.1 |
| Rounds (kept) | 292 | 4.92 | 15.5; 39.2 |
| Rounds, and relays from 33 nodes | 301 | 4.45 | 17.0; 40.2 |

On the quiet guest at 100,000/s, with its cores nearly full, the 48 nodes had 2.71 packets an action, or 5,650 a second each with those of the clients, against 3.13 for 3ff4562. The p99 was 96 against 146 ms.

A second level saves a tenth of the packets, and a fifth in the model of [docs/scale.md](../../docs/scale.md#simulated-network), but adds a network delay and half a round to most hops. Relays therefore still start at 65 nodes.
Their frames leave at a phase that differs between nodes, because aligned ones would wait for a whole round on each relay. Two such phases in a round gave a relayed model of 100 nodes 8.3 packets an action, against 5.6 before and 4.1 with one.

## On separate machines

Twelve machines with 48 shards, at a raw round trip of 3.4 to 5 ms with a p99 of 23 to 32, and with the other changes of this release:

| Actions/s | p50; p99, ms | CPU, µs | Packets an action |
|---|---|---|---|
| 120,000, where clients still routed | 28; 95 | 237 | 2.6 |
| 200,000 | 29; 58 | 168 | 1.07 |

The routed batches raised the raw round trip to 8 ms. The cluster's limit is therefore 150,000 batches a second instead of 240,000, as [an earlier comparison](../measurements/delta-bandwidth.md) had also found. The early write needed three times
the batches within that limit, and now needs 2.25, so that 3,000 instances still get it. Neither change has been run on those machines.

Six nodes on one machine have rounds of 4 ms. Their p99 at 60,000/s rose from between 14 and 17 ms to between 21 and 25, probably for that reason.

## What lost

| Quiet, 12 nodes, 120,000/s, 8 ms; 110 to 111 µs and a p99 of 34.8 ms without | CPU, µs | p99, ms | |
|---|---|---|---|
| The gateway polls twice in a round: just before the send phase, and at the proposal (`2af5d37`) | 108 | 38.7 | A lingering answer misses its time by up to a round |
| One sync for the entries of all leaders in a round (`ca511da`) | 111 | 34.8 | The group commit already merges most |
| Both, with the round trip above | 106 against 104 | | The median was 41.0 ms against 40.4 |

The runs used drafts of those commits, with a switch. The gateway's cycle is therefore the one timer that rounds did not replace.
