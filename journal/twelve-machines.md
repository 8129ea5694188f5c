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
