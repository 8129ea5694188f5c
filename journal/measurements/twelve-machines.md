# Twelve machines, with aligned rounds

**The question.** On one machine the nodes share cores, caches and one disk, and a delayed link is a proxy that is itself overloaded. So it cannot say what limits 12 machines of 8 cores at 600,000 actions/s:
the CPU, a shard's serial path, the packets, or the waits between rounds. It also cannot say whether a slow machine is left as quickly there, or whether healthy machines with steal are mistaken for slow ones.

Twelve ledger machines are the target's own size. Six load machines are the fewest that have offered that rate.

## Runs

`peak --stored-scale 0` for 20 s, one run each, on AMD EPYC guests in three racks, joined by a userspace tunnel. The builds ran one after the other and not alternately, and the network differed between them, so only the CPU compares well.
`b666f83` is the new build. Latencies are in ms.

| build, shards | offered; committed, thousands/s | p50 | p99 | worst window | CPU, µs | packets an action | raw round trip: p50, p99 |
|---|---|---|---|---|---|---|---|
| new, 24 | 200; 200 | 39 | 103 | 118 | 162 | 1.16 | 4.9, 33 |
| new, 24 | 400; 400 | 47 | 991 | 2,212 | 114 | 0.74 | 5.3, 29 |
| 6d71639, 48 | 200; 200 | 37 | 463 | 594 | 155 | 1.30 | 5.3, 96 |
| 6d71639, 48 | 400; 385 | 52 | 12,386 | 16,318 | 107 | 0.87 | 7.3, 155 |
| 6d71639, 48 | 600; 557 | 121 | 16,908 | 19,399 | 102 | 0.57 | 8.8, 163 |
| new, 48, placement paused | 200; 200 | 29 | 58 | 75 | 168 | 1.07 | 3.4, 27 |
| new, 48, placement paused | 400; 400 | 44 | 187 | 297 | 112 | 0.71 | 5.0, 23 |
| new, 48, placement paused | 600; 584 | 96 | 2,687 | 5,177 | 104 | 0.44 | 6.7, 27 |
| new, 48; the checker passes | 120; 120 | 28 | 95 | 145 | 237 | 2.61 | 8.0, 27 |
| new, 48, 30 s; one node stopped for 80 of each 114 ms | 200; 200 | 30 | 76 | 121 | 157 | 1.10 | 3.7, 35 |

**No rate met 50 ms.** The audit passed in each run.

## Answers

- **At 600,000/s the limit is the CPU.** Each machine had 0.5 to 1.6 of its 8 cores idle. The node took 4.8 to 5.8, and the tunnel most of the rest. Executing entries on three replicas was 62% of the nodes' profiles, client I/O with its
  requests 11%, and the frames from peers 7%. These machines are slower than the set on which 6d71639 took 64 µs at 520,000/s with two thirds of the cores idle: the same build took 102 here.
- **Below that, the network's tail is close to the limit by itself.** One raw round trip had a p99 of 23 to 35 ms, and an action on two shards crosses the network for about five.
- **Placement made a loaded cluster worse.** With 24 shards at 400,000/s it split two shards, and then moved two replicas to even out their counts. The p99 rose from about 150 ms to between 0.7 and 4.6 s for eight seconds.
- **Routing costs more than it saves at 120,000/s**: two and a half times the packets, twice the raw round trip, and a worse tail than at 200,000/s.
- **Verdicts came without an injected fault**, on one to four machines of a cluster. One machine was named in each of the three clusters, for pauses of up to 414 ms and syncs of 23 to 29 ms, so those look right. The others were not examined.
- **The slow machine was not really tested.** The one that was to be stopped was that same machine, and it had been evacuated just before the run. The last row shows only that a stopping follower delays little.
- The breakdown by stages was missing from all these reports, so the waits between rounds are still not measured on separate machines.

## The second visit

**The questions.** The first runs had no breakdown by stages, did not really test a slow machine, and had a planner that has since changed. One machine cannot answer these:

1. At which stages does a call wait on separate machines, and how much of the p99 is the network's own?
2. Is a machine that stops for 80 of each 114 ms left within 2 s, when others have steal?
3. Does the planner now leave a steadily loaded cluster alone, and what is the highest rate within 50 ms?

The cluster is the same as before: 12 ledger machines and 6 load machines.

`peak --stored-scale 0` on cae18a98 with 24 shards and default settings, one run each, without the checker. The machines were the worst so far: in the third run, seven of the twelve lost 0.9 to 3.3 of their 8 cores to steal.

| offered; committed, thousands/s | p50 | p99 | worst window | CPU, µs | packets an action | raw round trip: p50, p99 |
|---|---|---|---|---|---|---|
| 200; 200 | 40 | 424 | 696 | 131 | 1.15 | 5.8, 51 |
| 400; 400 | 41 | 553 | 758 | 87 | 0.55 | 5.2, 34 |
| 600; 422 | 2,212 | 262,211 calls unanswered | | 114 | 0.55 | 32, 385 |
| 200; 200, for 40 s, one node stopped for 80 of each 114 ms from about 20 s | 36 | 238 | 311 | 120 | 0.95 | 6.1, 62 |

**No rate met 50 ms**, and in three of the four runs one raw round trip alone had a p99 above it.

1. **The median is the network's.** At 400,000/s, the mean of the calls around the median was 41 ms. Of that, 24.5 were stages that cross the network: request 4.3, forwarding 4.1, replication 4.9 and 1.7, channel 1.3, result 4.2 and
   response 4.0. The reply's linger took 9.3, the waits for a round 2.1, execution with its queues 2.4, and syncs 1.6. So a p50 of 18 ms needs another network. The part that the ledger controls is the linger,
   and the forwarding and result of a cluster that is too busy for routing: 17.6 ms together. The linger was expected to be 2 to 3 ms.
2. **The stopped machine was named, and lost both leaders, within 1 s** of its first stop. The p99 of the next four seconds was 136 to 418 ms, while a second machine was also named. The eight after them had
   46 to 75 ms, the best of any run, with the machine still stopping. Then that second machine got its leaders back, and was named again 4 s later.
3. **No replica moved**, and one shard split, in the overloaded run. But there were 15 verdicts in four runs, and leaders moved in each. A slow node's leaders can go only to the two other nodes of their shards, and so one node led seven shards where two are its share.

Offered more than it could commit, the cluster did not answer every call. The load machines' own round trips were then 32 ms at the median, so they were probably overloaded too. That was not examined.
I had planned to compare 12 and 48 shards and other round lengths, and did not: the machines' noise was larger than any such difference.
