# Overload

## Problem

Every queue was bounded from the start, but by fixed sizes that suit a fast cluster. In a slow one they were seconds of work,
and the system collapsed instead of shedding load:

- The first full-size run went from 46,000 commits/s to none within 16 s, and stayed there after a pause of the collector.
- On six machines at 60,000/s, after a power loss of all nodes, commits stayed at 5% to 40% and did not catch up.
- At three times the saturation rate on 4 cores, the ledger committed 2,697 actions/s, under a tenth of what it can.

Each layer turned delay into more work. Clients failed over from nodes that were only slow, and spent their CPU on TLS
handshakes. Gateways admitted 100,000 requests, which timed out while shards still ran them. A log entry could take 200 ms
to apply, so the three rounds of a trade passed the timeouts for silence (500 ms) and for an attempt (2 s), and were redone.

## What is in place

| layer | rule | its own gain |
|---|---|---|
| SDK | Fail over only from a silent or partitioned node. | Ended the handshake storms. See [client protocol](client-protocol.md). |
| SDK | The retry budget refills by 4 tokens a second instead of 20, which from 3,000 clients was 60,000 more messages a second. | With 3,000 connections at 36,000/s on 4 cores, about 10,500 commits/s at 400 µs each (one run) against 7,400 at 491 to 517 µs (three runs). No change in `quorum-loss`. |
| gateway | The in-flight limit follows throughput, and shrinks while most actions are slow. | 2,697 to 34,603 commits/s under overload, and half the memory. Same entry. This is the change that matters. |
| shard leader | Entries are sized to 15 ms of measured apply time, packets first. A class refuses calls while its queue has stood for 100 ms and holds over four shares. | Small; measured with the next row, below. |
| shard | No new transaction for a peer with over 128 messages unacknowledged for 200 ms. | |

The gateway's limiter ignores a slow minority on purpose, so the last two rows are for one slow shard among healthy ones.
They were measured together, on an 8-core AMD EPYC guest with the ledger on 4 cores, `--scale 0.1`, with the limiter in both
builds. Each is one run, so differences of this size may be noise.

| run | without | with |
|---|---|---|
| `market-crash` at 50,000 sells/s, beyond saturation: longest stall | 604 ms | 370 ms |
| the same: settlement p99 | 297 ms | 239 ms |
| the same: commits/s during the crash | 27,000 to 50,000 | 30,000 to 57,000 |
| `cluster-restart` at 18,000/s: longest stall | 6.5 s | 4.8 s |
| the same: from the first commit until latency is normal | 11 s | 11 s |

We expected more from them. Once the gateway holds only 400 ms of work, a shard's queue is seldom long.

## Where it stands

With 300 connections, 81,000 actions/s offered to 4 cores commit 24,000 to 33,000/s, about the saturation rate.
Three nodes use 4.7 GB, and p99 is normal one second after the load ends.

With 3,000 connections on the same 4 cores, the messages alone take most of the CPU, refused or not: 6,000 actions/s already have a
p99 near 50 ms. At 36,000/s offered, 8,000 to 15,000/s commit, and latency is normal a second later.

The fault workloads on that guest, at `--scale 0.25 --stored-scale 0 --duration 40s` (15,000 actions/s, 6 ledger cores), one or two
runs each, all with the checker passing and no unknown outcome:

| workload | result | target |
|---|---|---|
| `market-crash` | all 6,250 sells/s commit; p99 35 ms, background 34 ms, settlement 62 ms | met |
| `frozen-instance` | 121 stale attempts, none committed; 2,824 of 2,824 items back in 0.15 s | met |
| `rack-loss` | 13,112 players back in 0.8 s; no session lost; background p99 78 ms | met |
| `machine-loss` | longest stall 0.56 s (killed 0.11 s, paused 0.56 s, cut off 0.52 s) | met |
| `quorum-loss` | the six shards without a majority commit nothing, and every other action commits. p99 is 150 to 250 ms for three seconds of the outage. After the return, the backlog takes 10 to 15 s, during which background p99 is 7 to 11 s. | not met |

## Recovery after an outage

The table above predates this section. The schedule of `rack-loss` was changed after a run missed its target when the rack returned,
so that the rack stayed down until the end (68e4f88). The miss was the system's, so the schedule was restored (a159806). The runs
below use the restored schedule.

A timeline of `quorum-loss` showed 29,000 commits/s for two seconds after the return, at 9,000 offered. The retry budget doubles with each
round trip, so it drains a backlog at saturation. A client that changed nodes also resent its whole backlog with no budget. An earlier
budget that followed latency and served new calls first (29ff7ae) had made no difference. There are three changes:

- **Pacing.** Calls that got `NO_QUORUM` have their own queue and budget in the SDK. It drains at an eighth to all of the rate at which
  it grew. The fraction rises with time, and each slow answer halves it.
- **Gating.** A restarted node gets no leaders, and answers no pings, until it has caught up in every group. Clients return to their
  preferred node only if it answers a ping.
- **Limit.** A node that leads nothing catches up on half its cores (2927c3c, restored).

Background p99 in ms on the same guest, with `--stored-scale 0 --duration 40s`. Each cell is one run, and the differences between the
last three rows may be noise. Every run passed the checker with no unknown outcome, and committed all of its background.

| build | `quorum-loss`, scale 0.15 | `rack-loss`, 0.15 | `rack-loss`, 0.25 |
|---|---|---|---|
| before | 2,376 | | 403 |
| pacing | 246 | 178 | |
| pacing and gating | 467 | 133 | |
| pacing and limit | | 87 | |
| all three | 98 | 104 | 73 |
| target | 50 | 100 | 100 |

In `rack-loss` at 0.25, the worst second after the return had a p99 of 4,555 ms before and 93 ms after. In `quorum-loss`, the p99 of new
actions is at most 96 ms from 4 s after the return, against about 35 ms before the fault. None of this was measured at full scale.

The cost is that the refused calls finish later: after a 10 s outage, the slowest took 32 s instead of 15 s. With pacing alone and the
full 30 s outage, background p99 was 151 ms, and the slowest calls took 53 s of their 60 s timeout. A call therefore now leaves the
paced queue for good after three quarters of its remaining time.

One run of the final build at scale 0.15 on the full schedule (120 s, with a 30 s outage) met the target: background p99 was 38 ms,
every action committed, and new actions had a p99 of 26 ms two seconds after the restart. The refused calls took up to 46 s.

## Open problems

- **The recovery targets have little margin.** In 40 s runs at scale 0.15, where the seconds around the fault weigh more, `quorum-loss`
  (98 ms) and `rack-loss` (104 ms) still miss them.
- **Catching up needs spare capacity.** Near saturation, a node that returns still overloads those that share its cores ([batching](batching.md)).
- **A hot book beyond saturation takes the background with it.** In the first table's crash, the background's p99 was 11 s in both
  builds. The gateway's limit does not distinguish sells from other actions, and the same instances send both.

## Tried without gain

**A semaphore of GOMAXPROCS/2 around decoding and submitting.** A goroutine dump of a collapsed node had 950 runnable connection readers
ahead of the Raft loop. With 3,000 connections and the ledger on 4 cores, CPU µs for each committed action were:

| machine | offered/s | without | with |
|---|---|---|---|
| shared and busy | 75,000 | 422, 388 | 370, 319 |
| shared and busy | 45,000 | 289, 307 | 256, 278 |
| quiet | 60,000 | 366, 380 | 356 |
| quiet | 36,000 | 517, 495 | 573 |

It seemed to win by 12% until the quiet runs, where commits and stalls were alike too. With the limiter, no run without it had a stall above
0.62 s or lost a session. It was left out.
