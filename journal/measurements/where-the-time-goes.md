# Where the time goes

**The questions** for twelve 8-core machines at 600,000 actions/s, which one machine cannot answer because its nodes share cores, a disk and loopback:

1. How much of each machine computes, sends, writes, is stolen or idles, beside the least that the hardware needs?
2. Which machines delay the slowest 1% of the actions, and why: a slower machine, more work, a fault, or waiting for others?

Twelve ledger machines are the target's size. Eight more run the bots, because six were [probably overloaded](twelve-machines.md#the-second-visit).

**The questions** for 48 machines, which twelve cannot answer:

3. Does the rate of a machine hold at four times the cluster's size, and what limits it there?
4. What breaks with 100,000 instances? Their packets alone exceed what the tunnels of twelve machines carry.

A load machine's tunnel carries about 50,000 packets a second in each direction, and `many-instances` sends at least 1.3 for each action, so those runs have 32 load machines.

## Method

`meridian bench peak --stored-scale 0 --rate 600000` on AMD EPYC guests in three racks, joined by a userspace tunnel, with `--memory-limit 16GiB`. Exploratory runs have the audit but not the checker.
The stages and the nodes of the slowest 1% are the [report's own](../../docs/benchmarking.md#stages). They sample worker 0, which has the busiest instance, so large batches are overrepresented.
A script on each machine read `/proc/stat`, the processes' CPU and run-queue times, and the counters of the interface and the disk every second.

No fault had to be injected at first: one of the twelve machines lost 2.4 to 4.1 of its 8 cores to steal in every run, and others lost over 2 for some seconds at a time.

## The first table

*Before* is 57a4dd7e with 24 shards, for 20 s. *After* has 48 shards and the two changes below, and ran for 110 s while it switched between the neutral settings of [the last experiment](#what-did-not-pay).

| | Limit | How the limit is counted | Before | After |
|---|---|---|---|---|
| Committed a second | 600,000 | Offered | 598,000 | 599,700 |
| Typical action (p50), ms | 17 | [The model](../design/early-writes.md#the-floor-of-twelve-machines): 6 or 9 crossings of the measured network, 1 ms for each sync and execution, and no wait | 53 | 39 |
| Slowest 1% (p99), ms | 31 to 55 | The same, for raw round trips with a p99 of 12 and 27 ms | 315 | 126 |
| Worst window, ms | | | 457 | 249 |
| Raw round trip: p50, p99, ms | | | 4.6, 22 | 3.2, 16 |
| CPU an action, µs | 40 | [The roofline](../../docs/performance.md#roofline) | 70 | 69 |
| **Phases:** typical; slowest 1%, ms | | | | |
| To the gateway | 1.6 | One crossing | 7.6; 7.7 | 5.1; 11 |
| Admission, compilation and retries | 0 | | 0.8; **262** | 0.3; 3.9 |
| To the leader | 1.6 | One crossing | 5.7; 14 | 4.4; 19 |
| Waiting for a log entry | 0 | | 2.8; **130** | 2.1; 5.0 |
| Sync and replication | 6.1 | 1.46 times a round trip and a sync | 15; 30 | 9.7; **44** |
| Execution and its queue | 1.5 | 1.46 times 1 ms | 5.2; 32 | 2.1; 13 |
| To the second shard, and the result | 2.3 | 1.46 crossings | 9.2; 36 | 5.8; **49** |
| Waiting for the rest of the batch | 0 | | 4.6; 4.5 | 7.7; 5.3 |
| To the bot | 1.6 | One crossing | 3.5; 3.3 | 1.6; 4.1 |
| **Machines:** median; ninth decile; last | | | | |
| p50 of the actions that it handled, ms | | | 54; 72; 102 | 39; 41; 41 |
| Their p99, ms | | | 273; 324; 611 | 100; 120; 141 |
| **A machine's 8 cores:** mean; highest | | | | |
| Computing: the node in user mode | | | 2.6; 3.1 | 2.7; 3.0 |
| The node's system calls: sockets and files | | | 0.8; 1.1 | 0.7; 0.8 |
| Sending: the tunnel | | | 0.5; 0.6 | 0.5; 0.6 |
| Other kernel time: interrupts, polling before a halt, write-back | | | 0.7; 0.8 | 0.7; 0.9 |
| Stolen by the host | | | 1.1; **3.6** | 0.5; **2.5** |
| Idle, waiting for the disk | | | 0.1; 0.2 | 0.1; 0.2 |
| Idle, waiting for packets or the next round | | | 2.1; 2.9 | 2.5; 3.1 |
| The node's threads that are runnable and wait for a core | | | 2.0; 3.6 | 1.8; 2.3 |
| Disk: busy; MB/s | | | 22%; 72 | 25%; 74 |
| Network: MB/s sent; packets a second in both directions | about 100,000 packets | The tunnel's one thread | 74; 38,000 | 74; 39,000 |

**Why the last were last.** Before, it was a slower machine. One with 2.4 stolen cores kept its leaders, handled 14% of the actions, and had the longest stage of 32% of the slowest. Its shards' calls
waited for a log entry, and were refused and sent again. After, no machine stands far out. The slowest 1% mostly wait for a late packet, or for a late follower in the quarter of the shards whose third replica is the slow machine.
Over half of them fall into 10 of the 110 seconds: the start, and the seconds before a further machine is named slow.

So the machines are not the limit at this rate: a third of their cores idle. The typical action mostly waits, for the network and for rounds, and the tail comes from machines that turn slow.

## What paid

| Change | Its own effect |
|---|---|
| [Steal as a signal of a slow node](../design/slow-nodes.md) | Without it, the worst machine looked healthy whenever it had no load. It got its leaders back up to twice a minute, and had the longest stage of 26 and 32% of the slowest 1% in two runs, while it handled 2 to 3% of the actions. With it, 0%, and one return in 110 s |
| [A window that allows for the commit delay](../design/entry-window.md) | A median second's p99 of 124 against 324 ms in one run that switched it, and 112 against 105 in a calmer one |
| 48 shards instead of 24 | p50 42 against 53 ms and p99 176 against 315, in consecutive runs. The second had half the steal, so this proves little |

## What did not pay

A throwaway build switched its settings every 3 s by the clock. Cells are the medians of the seconds' p50 and p99, in ms, and each group of rows is one run.

| Setting | p50 | p99 | |
|---|---|---|---|
| Unchanged | 49 | 124 | |
| A busy loop of the idle class on every core | 77 | 264 | I expected steal to be the host's delay in waking a halted core. It stayed at 0.7 cores, and everything became slower |
| Unchanged | 39 | 98 | |
| `GOMAXPROCS=6`, to leave cores for the tunnel | 45 | 120 | The wait for a core fell from 2.0 to 1.2, presumably into Go's own queues |
| Rounds of 5 ms instead of 3 | 44 | 100 | |
| Early writes at a total wait of 32 ms | 44 | 146 | 10% more packets |
| Unchanged | 39 | 89 | |
| A late answer lingers for 1/32 of its age instead of 1/6 | 39 | 98 | 16% more packets |
| That, and early writes at 96 ms, also on a node that would make none | 39 | 95 | 21% more packets |
| Rounds of 2 ms | 39 | 86 | |

**Congestion control.** The machines use BBR, whose window follows a minimum round trip that is a quarter of the usual one, and which probes with four packets every 10 s. That seemed to explain single delays of 80 to 160 ms.
In two runs half of the links between nodes had Reno, with the halves exchanged. Forwarding took a median of 5.1 and 4.2 ms under both, with a p99 of 32 and 21 under BBR, and 34 and 18 under Reno.
Whole runs with Cubic had a p99 of 208 and 481 ms around one of 336 with BBR.

**A lower priority for the node than for the tunnel** had a p99 of 967 ms, in one run that had twice the steal of the one before. That says nothing.

## Beyond the target

One run of 20 s each, with both changes.

| Machines, shards | Offered; committed, thousands/s | p50, ms | p99, ms | CPU, µs | Raw round trip: p50, p99 | What limits it |
|---|---|---|---|---|---|---|
| 12, 48 | 800; 765 | 89 | 8,800 | 72 | 4.2, 47 | One node, which had 77% of the slowest calls, mostly in retries |
| 12, 48 | 1,100; 675 | 1,655 | Unanswered | 93 | 4.8, 33 | Retries. The rate fell from 898,000 in the second second to 500,000 |
| 48, 96; `--scale 3` | 1,200; 1,197 | 87 | 216 | 118 | 7.8, 31 | Nothing. The median is the network's, with rounds of 8 ms |
| The same | 1,800; 1,741 | 122 | 20,000 | 116 | 10, 33 | One gateway had 78% of the slowest calls, in retries. It served the busiest instance, which sends about 40,000 actions/s on one connection. A mean of 2.2 cores idled |
| 12, 48; `many-instances --scale 0.2` | 120; 120 | 34 | 191 | 184 | 3.9, 45 | Steal |
| 48, 96; `many-instances` | 600; 589 | 301 | 1,892 | 234 | 58, 492 | The tunnels, whose one thread was 93 to 98% busy at 105,000 packets a second. The nodes had 2.9 cores idle, and no call or session was lost |

One start of `many-instances` failed by a fault of my script, which let ten nodes ask the previous cluster's first node to join. They refused it, as they should.

## The final code

**The questions**, on the same two sizes of cluster: does the final code beat 6d71639 with one stopping machine when the two alternate, does the checker pass at these rates,
do the changes for [lasting overloads](../design/lasting-overload.md) end the decay, and is the busiest instance what limits 48 machines?

The builds are 120d8e7c on twelve machines and c0b49a88 on 48. These were other machines than in the first runs, with less steal on the twelve. In each run of 60 s another node was stopped for 80 of each 114 ms,
from the first seconds on, and was named slow within them. The audit passed in every run.

| Alternating, 60 s | Committed, thousands/s | p50, ms | p99, ms | Worst window, ms | CPU, µs | Unanswered |
|---|---|---|---|---|---|---|
| This code | 600; 600; 600 | 36; 54; 42 | 87; 356; 358 | 623; 946; 1,450 | 70; 71; 70 | 0 |
| 6d71639 | 576; 557; 600 | 62; 80; 57 | 44,600; unanswered; 16,800 | Unanswered; unanswered; 27,900 | 77; 82; 71 | 112,372; 390,350; 0 |

A fourth run of this code, of 20 s, had 44, 449 and 840 ms, and the checker found no violation in its 27.5 million calls. [scale.md](../../docs/scale.md#latency-and-throughput) has the other rates.

### The table, again

| | Limit on 12 | 12 machines, best run | The worst | 48 machines at 1,800,000/s |
|---|---|---|---|---|
| Typical action (p50), ms | 12 to 17 | 36 | 42 | 68 |
| Slowest 1% (p99), ms | About 25 to 35 | 87 | 358 | 243 |
| p99 of the best second; the median one; the worst, ms | | 50; 71; 1,384 | 70; 159; 971 | 155; 221; 823 |
| Raw round trip: p50, p99, ms | | 2.4, 9 | 3.2, 15 | 5.5, 28 |
| CPU an action, µs | 40 | 70 | 70 | 81 |
| **Phases:** typical; slowest 1%, ms | | | | |
| To the gateway | 1.2 to 1.6 | 3.4; 13 | 6.3; 10 | 16; 22 |
| Admission, compilation and retries | 0 | 0.3; **95** | 0.6; 64 | 1.6; **552** |
| To the leader | 1.2 to 1.6 | 4.0; 10 | 4.5; 81 | 9.9; 11 |
| Waiting for a log entry | 0 | 2.2; 7.0 | 2.4; 22 | 4.8; 6.0 |
| Sync and replication | 5.0 to 6.1 | 8.4; 33 | 9.6; 45 | 15; 19 |
| Execution and its queue | 1.5 | 2.1; 21 | 2.5; 44 | 4.6; 8.9 |
| To the second shard, and the result | 1.8 to 2.3 | 5.2; 66 | 6.4; **306** | 14; **1,310** |
| Waiting for the rest of the batch | 0 | 9.5; 7.8 | 7.2; 7.8 | 3.2; 1.5 |
| To the bot | 1.2 to 1.6 | 1.6; 2.7 | 2.5; 2.6 | 4.4; 4.3 |
| **Machines:** median; ninth decile; last | | | | |
| p50 of the actions that it handled, ms | | 37; 38; 44 | 41; 66; 72 | 77; 91; 109 |
| Their p99, ms | | 83; 92; 102 | 317; 366; 489 | 244; 1,517; 5,348 |
| **A machine's 8 cores:** mean; highest | | | | |
| Computing | | 2.6; 3.1 | 2.8; 3.4 | 2.2; 3.2 |
| The node's system calls | | 0.8; 1.0 | 0.7; 0.9 | 0.8; 1.0 |
| Sending: the tunnel | | 0.5; 0.6 | 0.5; 0.6 | 0.5; 0.7 |
| Other kernel time | | 0.8; 0.9 | 0.7; 0.9 | 0.8; 0.9 |
| Stolen | | 0.2; 0.8 | 0.2; 0.6 | 0.6; 3.9 |
| Idle, waiting for the disk | | 0.1; 0.1 | 0.1; 0.1 | 0.1; 0.2 |
| Idle, waiting for packets or a round, or stopped | | 2.8; 5.6 | 2.8; 6.1 | 2.8; 4.6 |

The limits of the latency are scaled from the model to these round trips. The means of the slowest 1% come from worker 0's samples, and so differ from the percentiles of all workers.

**Why the last were last.** In the best run it was the fault: the two seconds in which the stopping node still had leaders and clients. In the worst it was more work. One node handled 25% of the actions where others had 14 to 21%,
and had the longest stage of 73% of the slowest, mostly while a second node was also named slow. All six leaders of that one went to a single peer, presumably this node.
On 48 machines the slowest samples mostly waited between their two shards, a stage that includes waits for reservations. I did not find out for what.

### Answers

- **The decay of an overload is smaller, but remains.** Offered 1,100,000/s, twelve machines committed 829,000 instead of 675,000, and fell from 995,000 to about 750,000 within 20 s. The machines differed too.
- **The busiest instance was not the limit on 48 machines**, or is so only on slower ones. The same workload now committed its 1,800,000/s, with a p99 of 243 ms. With flatter instances (`zipf: {locations: 0.5}`) that was 205 ms,
  and 2,358,000 of 2,400,000/s committed. That is 49,000 a machine, against 66,000 at which twelve began to saturate, or 74%.
- **100,000 instances fill the tunnels, and break nothing.** With 2 billion items, 594,000/s committed at a p99 of 1.9 s, where one raw round trip had a p99 of 276 ms. The median machine had 102,000 packets a second, 0.84 of a core in its tunnel,
  and 3.7 idle cores. A tenth of the instances restarted in another run, and their players needed 18 s to get their items back, against a target of 3.
- **The checker does not keep up at that size.** I expected 7 minutes for a run of 15 s. It read 4.2 million accounts and ordered 36 million calls in 5 minutes, and I stopped it after 11 more of replaying, at 23 GiB on a machine of 31.
  It had printed no violation, which proves nothing. That wait held 80 machines; the check should have had a larger machine, or a time limit from the start.

### What stands in the way of 50 ms

1. **A machine that turns slow costs a window.** A node handles a fifth of the actions, so 0.5 s of it is 1% of a window. The verdict alone takes 0.6 s, and [less evidence would evict healthy machines](../design/slow-nodes.md#result).
   On these hosts some machine of twelve turned slow two or three times a minute, with no fault injected.
2. **Between such episodes the network and the rounds use up the limit.** At 400,000/s with no episode, the p99 was 53 ms and the worst window 67, where one raw round trip had a p99 of 10 ms. An action on two shards crosses the network nine times.
   Sending calls straight to their leaders removes two crossings, but [its packets double the round trip](../design/routing.md).
3. **A slow node's load falls on two or three machines.** Spreading a node's shards over more peers would share it, for about twice the Raft packets. That was not built.

The typical action takes two to three times its limit, and the CPU 1.75 times. [Execution's stalls](execution-stalls.md) has what stands in the way of the second.
