# Overload

[metastable-overload.md](metastable-overload.md) continues this entry, and [admission.md](admission.md) replaces the gateway's limiters of both.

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

## A stall is not an overload

The sections above describe the first limiter and the first pacing. From here on, runs are on a busy 32-core guest whose speed varied by
half between minutes, with 6 ledger cores, `--scale 0.25 --stored-scale 0`, and one run for each figure unless stated. *Alternating* means
that one run switched between the variants each second, and the figure is the median over each variant's 5 to 12 seconds.

Well below saturation, one stall caused seconds of latency. We blamed the SDK's retry budget, but a stall refuses about ten calls of a
client that has a hundred tokens. The limiter was at fault. It multiplied its limit by 0.6 in each slow window, down to 12 ms of work, which
is less than a healthy cluster has in flight, and needed 7 s to return. All nodes got SIGSTOP for 400 ms at 28,000/s:

| | commits in that second and the next two | worst p99 of a second | seconds with p99 above 400 ms |
|---|---|---|---|
| before | 14,700; 21,300; 35,300 | 5,177 ms | 6 |
| after (02685ca, bac10ee) | 17,300; 39,100; 28,200 | 1,032 ms | 2 |

The limit now stays at its maximum until latency has been high for 300 ms and is not falling, and is then a fixed delay times the
throughput, so it cannot undershoot. Retries join the next tick's batch. The two changes were not timed apart.

Alternating, with 120,000/s offered to 4 cores, in thousands of commits a second:

| queue of 120 ms | 250 ms | entries of 96 KiB or more | late answers linger longer | all three |
|---|---|---|---|---|
| 69 | 80 | 54 | 69 | 98 |

Seconds of one variant differed by up to a factor of 2. The longer queue and the linger were kept (76adb29).

`overload --scale 0.5 --rate 35000 --ledger-cpus 0-3` offers 105,000/s for 30 s. At 35,000/s, `peak` was just beyond its limit there, with a worst
window of 56 ms. The first run had idle priority (below), and 4 to 7% of CPU steal in most of its last 20 s.

| run | commits/s in the overload | worst second | memory of three nodes | p99 of a second, from 5 s later | checker |
|---|---|---|---|---|---|
| 1 | 48,000 | 24,100 | 10.7 GB | 34 to 117 ms, against 20 to 34 before | passed |
| 2 | 70,000 | 44,000 | 11.0 GB | 14 to 37 ms, and once 77; 27 after 1 s | not run |

## Draining an outage's backlog

In `quorum-loss`, 60% of the actions need a lost shard, so 30 s leave 18 s of load. Elections end 0.5 s after the restart. To finish
within 5 s, the cluster must commit five times its normal load, 300,000/s at full size, while one survivor leads all six shards and two nodes
replay. The first pacing never exceeded the rate at which the backlog grew, so it needed over 30 s. Each client now raises its rate until
most of its retries are slow (82deea6). These runs have the full 30 s outage, from 5 or 10 s into the run.

| a client slows down if | idle priority (below) | backlog, s | p99 of new actions meanwhile, ms |
|---|---|---|---|
| any answer exceeds 150 ms | no, and no deltas yet | 14.7 | up to 7,900 |
| any answer exceeds 50 ms | yes | 8.1 | 300 to 1,400 |
| most retries exceed 50 ms | yes | 7.6, 7.1, 7.3; 14.3 with CPU steal | 140 to 540 |
| the same, with a multiplicative increase and rounds 3 ms apart | yes | 8.8 | 140 to 480 |
| the same, with catch-up in batches of 128 KiB | yes | 8.1 | 120 to 570 |
| most retries exceed 150 ms | yes | 4.4 | 110 to 930 |
| the same | no | 8.8; 8.1 with a `GOMAXPROCS` of twice the share | 460 to 1,660 |
| most retries exceed 100 ms, and leaders queue 16 shares instead of 4 | no | 10.9; 12.6 with entries of 48 KiB or more | 270 to 1,510 |
| most retries exceed 50 ms, with both | no | 14.4 | 200 to 650 |

No variant kept new actions within 50 ms, so the threshold is 150 ms, which ends the drain soonest. During the outage, at least 99.97% of the other
actions committed. Their p99 was 27 to 37 ms in ten runs, 46 to 57 ms in three with CPU steal, and 249 and 330 ms in two.

The logs also showed that a returning node that won the topology group's election counted as leading, which ended its limit and its gating (0383a53).

## Idle priority for followers: removed

Followers applied entries in Linux's `SCHED_IDLE` class, with extra Go processors for them and a watchdog thread that restored normal priority
every 100 ms (c528e0b, removed in 9b5bc9a). A nice value of 19 gained nothing on `peak`. Alternating p99 in ms:

| workload | normal | idle |
|---|---|---|
| `transfers`, 110,000/s | 82 | 43 |
| `peak`, 32,000/s | 99 | 63 |
| `peak` on 12 cores, 60,000/s and 85,000/s | 58, 48 | 56, 39 |
| `peak` once followers applied deltas, 30,000/s and 70,000/s | 54, 220 | 52, 168 |

Deltas took most of the gain. The cost showed with a busy loop on every core: the longest stall of `machine-loss` was 4.7 s instead of 0.86 s. A
killed node took 13 s to exit, probably because its idle threads had lost their watchdog. It also needed a privilege that most users lack.

## Payments into a hot wallet

In `hot-wallet` at 40,000/s, with its streams switched each second, the median p99 was 38 ms for payments alone, 55 with the debits, 56 with the
reads, and 72 with both. A payment queued behind each unsequenced debit and each read barrier, for two rounds each. Letting it pass them while it
reserves could deadlock. So the payee's shard now decides last and reserves nothing, like a book (7529d69).

| | before | after |
|---|---|---|
| `hot-wallet`, 40,000/s: p50 and p99, ms (both runs had one slow second) | 20.7, 67 | 13.2, 63 |
| `transfers`, 150,000/s: p50 and p99, ms | 22.8, 87 | 9.9, 27 |
| the same: CPU, µs an action | 31.3 | 26.4 |

The price is that a payment sent to a shard in the half second before it counts as silent cannot be cancelled, as with an order. The payer's
money stays reserved until that shard returns. The first version also let a read of the payer sort before a payment that the payee's shard had
committed, if the payer's wallet changes cancelled out (fixed in bdbda02).

## Other workloads after these changes

| run | result |
|---|---|
| `hot-wallet`, 100,000/s, scale 0.5, 12 cores | p99 23 ms |
| `hot-book`, 150,000/s, scale 0.5, 12 cores | p99 40 ms |
| `transfers`, 400,000/s, full size, 12 cores | p99 61 ms, 22 µs an action |
| `market-crash`, 32 s, with idle priority | worst window 40 ms, settlement p99 60 ms |
| the same for 40 s without it, with the checker | p99 39 ms, worst window 58 ms, settlement p99 63 ms |
| the same for 24 s at scale 0.5 on 12 cores | worst window 1,245 ms and settlement p99 971 ms, from three slow seconds of unknown cause |
| `rack-loss`, 40 s, with the checker | items back in 0.65 s, background p99 72 ms |

## Deferred requests

A client sends about 20 actions a second, too few to see a p99, so no rule in the SDK could protect new calls. A gateway sees over 1,000 in 100 ms. The SDK now marks its backlog, and
the gateway queues it and adapts how much is in flight to the latency of the other actions (24d7a2e). That replaced the pacing above. Calls in flight were already unordered.
We did not add a class on the leaders, because it would not limit the gateways' and followers' work. A deferred batch is kept out of the linger estimate and the load limiter.

`quorum-loss --stored-scale 0` at full size on 32 cores, with the 30 s outage. Each row is one run. The second and third started the outage earlier and had no checker. The last two passed it.

| build | outage p99, ms | new calls normal after, s | worst p99 of a second from 2 s after the return to the backlog's end, ms | backlog, s | whole run's background p99, ms |
|---|---|---|---|---|---|
| client pacing, as published before | 38 | 20 | 1,700 | 20 | 803 |
| deferred requests, late after 30 ms | 27 | 20.9 | 289 | 13.3 | 100 |
| and cheaper changes of leader | 26 | 6.9 | 59 | 13.9 | 31 |
| and late after 25 ms, with a window from the backlog's peak size | 26 | 1.0 | 38 | 11.2 | 27 |
| the same, with the guest waiting for its host a fifth of the time | 66 | 3.9 | 74 | 11.4 | 185 |

Unrelated speed-ups also landed between the rows. In the first run with deferred requests, reads and actions were equally slow for 10 s after the drain. The bots' samples were on
the disk in that run only, which is the probable cause. It also had 117 ms in a second with two transfers of leadership.

**Changes of leader** (e71c97b). An elected replica dropped packets until it had applied its log, and they waited 150 ms for a retransmission. With transfers forced about twice a second, on
6 shards at 35,000/s and 6 cores with up to 14% CPU steal:

| build | p99 of each run, ms |
|---|---|
| before | 113, 114 |
| the leader is announced only when it serves | 118, 66 |
| and dropped packets are sent again at once | 31, 532, 74, 78 |
| and the old leader sends its last delta | 80, 58, 38, 22 |

The noise is as large as each step's gain.

`cluster-restart --duration 40s` at full size had a longest stall of 7.7 s. New calls were normal 7.6 s after the restart, and the backlog took 13.6 s.

## Overload at full size

`overload --rate 35000 --stored-scale 0 --ledger-cpus 0-3 --bot-cpus 8-31` offers 105,000 actions/s from 3,000 instances for 30 s. Both runs passed the checker and lost no session.

| run | commits/s in the overload | worst second | memory of three nodes, before and after | p99 of a second, from 1 s to 11 s later |
|---|---|---|---|---|
| 1 | 61,000 | 27,000 | 10.8 and 11.3 GB | 15 to 26 ms |
| 2 | 68,000 | 42,000 | 10.8 and 11.2 GB | 13 to 42 ms |

The maximum of 35,000/s is an estimate. `peak` had a worst window of 36 ms at 20,000/s, and a p99 of 31 to 44 ms in four seconds at 30,000/s. A sweep of three clusters side by side, at 35,000 to 55,000/s, failed:
each committed about 12,000/s, while they shared one disk and the guest waited for its host.

## Three times a measured maximum

With the gateway's queues (5ab40a4), `peak --find-max --rate 40000 --duration 20s --scale 0.25 --stored-scale 0 --ledger-cpus 0-3 --bot-cpus 4-7` took 3 minutes and five steps.
It passed at 25,937/s, with a worst window of 41 ms, and failed at 28,284/s. The guest was busy; in quiet seconds the same cores had a p99 under 50 ms at 50,000 to 62,000/s and scale 0.17.
An earlier search, with more load on the guest, found no passing rate down to 938/s. `overload` at that maximum offers 77,800/s. Each run passed the checker, with no unknown outcome and no lost session.

| run | commits/s in the overload | worst second | memory of three nodes, before and after | worst p99 of a second, from 1 s later |
|---|---|---|---|---|
| 1 | 73,400 | 45,900 | 10.6 and 11.6 GB | 25 ms |
| 2 | 68,200 | 42,300 | 10.7 and 11.6 GB | 29 ms |
| 3 | 74,400 | 55,200 | 10.8 and 11.6 GB | 15 ms |

Saturation is far above the rate that keeps 50 ms, so these runs were saturated for only about half of their 30 s.

One further run, without the checker, offered 180,000/s, seven times the maximum, while the host was so slow that 30,000/s had a p99 of 140 to 400 ms. The shards committed at least 37,000 in every second.
The bots received 45,800/s within their 1 s timeout, and only 11,000 in the worst second. They sent unevenly then, so they were probably saturated on their four cores.
Memory went from 9.3 to 11.6 GB, and p99 was 30 ms one second after the end.

## What limits the drain

`quorum-loss --stored-scale 0` at full size, one run each. The first three started the outage after 4 s, so the returning nodes replayed the import. Only the last had the checker, which passed.

| variant | commits/s in the drain, thousands | p99 of new calls meanwhile, ms | backlog, s |
|---|---|---|---|
| as above, with the gateway's queues | 160 to 237 | 27 to 35, once 78 | 9.9 |
| late after 40 ms for an eighth (19c482f), a `GOMAXPROCS` of 8 instead of 5, and one replay at a time; the host took 4 cores | 156 to 213 | 67 to 82 | 12.7 |
| the same; the host took 2 cores | 188 to 234 | 68 to 147 | 8.7 |
| late after 30 ms for 3%, from a limit of 128 that rises faster (5ab40a4) | 150 to 209 | 40 to 54, once 83 | 10.9 |
| the same for the whole 120 s, with cheaper loads of rows (1153c6b) | 194 to 228 | 39 to 50 | 8.4 |

The last run's `recovery_seconds` was 8.9. The faster start gains about a second: the second after the elections commits 188,000 to 198,000 instead of 106,000.

- **The survivor is the limit.** It leads all six shards, each of the 1.1 million delayed actions needs it, and it uses 4.4 of its 5 processors. At the 340,000/s that five seconds require, it would need about 8 cores.
- **The returning nodes cannot take leaders in time.** In the fourth run they got them after 8 to 13 s. They replay into an empty cache, and half of that time loads accounts from the store.
  Together they use 6.5 cores, 1.7 of them to make their heaps resident.
- Searches for old request IDs reach 130,000 a second, but only in the last third of the drain, whose rate is no lower.

More processors and a looser threshold did not come near five seconds, and broke the limit for new calls, so neither was kept.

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

**Other batching delays**, alternating on `peak`. Rounds at least 3 ms apart saved 0 to 5% of the CPU at the same p99, and would slow a lone
caller. Rounds 0.5 ms apart, eight entries in flight, and a follower delay of 50 ms changed neither. A linger of at most 4 ms cut the median
from 27 to 17 ms and raised p99 from 52 to 60 ms.
