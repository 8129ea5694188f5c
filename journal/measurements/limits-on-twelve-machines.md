# Limits on twelve machines

**The questions.** One machine cannot answer them, because its nodes share cores, a disk and loopback, where a packet and a wakeup cost a fraction of what they cost between guests.

1. On the full world of 2 billion items at 60,000 actions/s, a call took three to four times its round trips. At which stages does it wait, and which of those waits does the ledger impose on itself?
2. What stops a step from idle to 600,000 actions/s with default settings, and how many shards would it need?

Twelve ledger machines of 8 cores are the target's size. Eight more run the bots, because [six were overloaded](twelve-machines.md#the-second-visit).

**The questions of the second visit**, on the same size of cluster:

3. Does a cluster with default settings split ahead during the import, and then survive the step?
4. How does it take the market crash on the full world, which no release has run, and a power loss of all machines?

**The question of the last visit:** how do the code before and after this work compare on the same machines, and does the audit pass on a full world that was split ahead?

**The question of the final check:** do the README's figures for twelve machines hold for the code of cluster version 8, whose fixes add checks to every action and to every split? Their builds precede those fixes.
The answer is in [that check](final-check-of-the-bug-fixes.md).

## Method

`meridian bench peak --stored-scale 10 --skip-verification` on AMD EPYC guests in three racks, joined by a userspace tunnel, with default settings. Each figure is one run of 24 to 40 s. The benchmark had a throwaway switch that omits the audit.
A script read each machine's `/proc/stat` and interface every second. Each of the four visits got other machines, so only the last compares two builds, and those ran one after the other. Latencies are in ms.

## Where the time goes, before and after

*Before* is 98d9846c, which keeps 12 shards. *After* is 313d0adf, which had split them into 48 during the import. Its audit of 2,000,492,768 items passed after the step, in 99 s. The imports took 189 and 117 s.

| | Limit | 60,000/s before | After | Step to 600,000/s before | After |
|---|---|---|---|---|---|
| Committed a second | Offered | 59,900 | 60,000 | 523,000, falling to 450,000 | 599,000 |
| Raw round trip: p50, p99 | | 1.9, 13 | 2.1, 8 | 2.9, 13 | 2.9, 15 |
| Loot; trade: p50 | 2.1 and 4.1 raw round trips | 16.2; 20.2 | 15.2; 22.1 | 141; 176 | 58; 81 |
| Times that limit | 2 | 4.1; 2.6 | 3.5; 2.6 | 23; 15 | 9.6; 6.8 |
| All actions: p50; p99 | p99: 125 in the step, twice 4.1 raw ones | 17.8; 41 | 18.2; **61** | 140; 25,297 | 65; 606 |
| Worst window; longest call | Longest: 2,000 | 47; 124 | **74**; 182 | 30,933; 47,710 | 1,434; 20,185 |
| CPU an action, µs | 40, by [the roofline](../../docs/performance.md#roofline) | 279 | **381** | 87 | 84 |
| Packets an action | | 2.2 | 3.7 | 0.50 | 0.48 |
| **Stages:** typical; slowest 1% | | | | | |
| To the gateway and back | One round trip | 3.7; 19 | 3.7; 10 | 19; 10 | 11; 21 |
| Admission and retries | 0 | 0; 0 | 0; 0 | 0; **28,874** | 0; **576** |
| Forwarding, channel and result | Half a round trip each | 6.3; 13 | 3.6; 14 | 21; 191 | 17; 272 |
| Waiting for a log entry | 0 | 1.8; 2.7 | 2.0; 3.6 | **31**; 66 | 3.2; 112 |
| Sync and replication | 1.46 round trips and syncs | 3.4; 7.7 | 4.4; 11 | 13; 8.9 | 17; 62 |
| Execution and its queue | | 0.7; 0.9 | 0.6; 1.4 | **49**; 51 | 5.4; 80 |
| Linger | 0 | 1.8; 2.8 | 1.1; 1.8 | 8.7; 5.2 | 5.7; 7.8 |
| **Machines:** median; ninth decile; last | | | | | |
| p50 of their actions | | 18; 22; 22 | 17; 23; 23 | 173; 552; 552 | 61; 104; 107 |
| p99 | | 41; 49; 49 | 38; 43; 44 | 24,816; 29,961; 29,961 | 474; 910; 1,163 |
| **A ledger machine's 8 cores:** mean (most) | | | | | |
| Computing | | 0.9 (1.2) | 1.3 (2.2) | 3.0 (4.0) | 3.4 (4.2) |
| The node's system calls | | 0.4 | 0.6 | 0.6 | 0.7 |
| The tunnel and the rest of the kernel | | 1.0 | 1.3 | 1.0 | 1.2 |
| Waiting for the disk | | 0.1 | 0.2 | 0.1 | 0.1 |
| Stolen | | 0.4 (1.4) | 0.5 (2.0) | 0.3 (1.1) | 0.4 (1.0) |
| Idle: waiting for packets, a round or a saturated shard | | 5.1 | 4.1 | 2.8 (5.8) | 2.0 (2.9) |
| Stolen from a load machine | | 1.0 (3.3) | 1.6 (3.9) | 1.1 (3.0) | 1.5 (4.5) |

The stages and the machines' percentiles sample only the first load machine.

**Why the last were last.** Before, in the step, single shards filled their one core, and their refused calls waited until the load ended. After, the first ten seconds had a p99 of 146 to 473 ms, so the step itself is no longer the slow part.
The slowest calls fell into seconds 22 to 27, and were retried or waited between their two shards. I did not find what began that.

**The game's load got no faster, and that run was worse.** It followed the import at once, its clients routed all the time, and its load machines had more steal. The first load machine saw a p99 of about 41 ms, so the tail was on the others.
I suspected the routing, and switched the cluster's limit of batches between 150,000 and 90,000 every 8 s in a further run, after a restart. The medians were 18.4 and 19.2 ms, the p99 of the median second 41 and 45, and the CPU 314 and 307 µs.
Its first half had seconds of up to 230 ms under both. So the limit stays, and 48 shards cost about an eighth more CPU than 12 at this rate.

## The other visits

| Build | Run | Committed/s | p50; p99 | Raw round trip | Steal, cores | |
|---|---|---|---|---|---|---|
| 98d9846c | 60,000/s | 60,000 | 19.5; 41 | 2.8, 10 | 0.4 | 312 µs |
| | Step | 408,000 | 1,729; unanswered | 4.0, 18 | 0.3 | 392,822 unanswered. Seven splits in 45 s, and 2.4 cores idle |
| | Step, `--shards 24`, `--stored-scale 0` | 579,000 | 108; 10,682 | 6.2, 24 | 0.3 | 3,572 unanswered |
| | The same with 48 | 600,000 | 62; 227 | 7.9, 24 | 0.1 | Longest call 1.5 s. This chose the count for [splits ahead](../design/bursts.md) |
| dd4bf162, with splits ahead | 60,000/s | 60,000 | 26; 73 | 3.8, 24 | 1.2 | 296 µs |
| | Step | 434,000 | 2,163; unanswered | 5.3, 26 | 1.3 | 1.2 million unanswered. [Six nodes were avoided as slow](../bugs/busy-nodes-were-avoided.md) |
| | Step, with no verdicts, after a restart | 534,000 | 313; 31,195 | 7.4, 69 | 1.2 | 129,407 unanswered, and 0.9 cores idle |
| bdba1b63, with the changes to verdicts and admission | 60,000/s | 59,900 | 30; 106 | 4.0, 27 | 1.8 | 274 µs |
| | Step | 592,000 | 97; 2,753 | 8.4, 65 | 1.1 | None unanswered. In nearly every second some call waited until the load ended, up to 40 s |
| | `market-crash`, 60 s | 73,700 | 27; 115 | 2.3, 15 | 1.4 | All 25,000 sells/s committed, and settled with a p99 of 152 ms. The worst window was 209 ms |

**Power loss.** On bdba1b63, with `--stored-scale 0` at 150,000/s, all twelve machines lost power for 2 s. Commits resumed within 2.2 s of the nodes' start, the backlog drained at up to 412,000/s, and calls were normal 5 s after the start.
None stayed unanswered, and the checker passed 15.9 million records. On other machines 57a4dd7e had stalled for 9.4 s, drained at 190,000/s, and left 578 calls unanswered.

**[Crossed dials](../bugs/crossed-dials-kept-two-connections.md).** Before, 16 of the 19 busy peer connections of one node had one direction, and it sent 1.38 packets for each with data. After, 5 of 133 on all nodes had, at 1.24. The effect on the latency is below the machines' noise.

## What stands in the way

1. **At 60,000/s, the network's delay grows with its packets.** [Without any wait of its own](../design/self-imposed-waits.md#twelve-machines) the ledger had a median of 19.8 ms, against 18.8 with all of them.
2. **At 600,000/s, twelve such machines are nearly full.** The least idle had 1.1 of its 8 cores left, and on the noisier set the CPU ran out at 534,000/s. A crossing then takes 3 to 7 ms where a raw one takes 1.5,
   and a few seconds of steal are an overload. Three replicas' execution is 53% of a node's profile, and [no cheaper one was found](disk-stalls.md#the-cpu-of-an-action).
3. **In such an overload a few clients bear all of the deficit.** [Three attempts](../design/backlog-and-refusals.md#what-stands-in-the-way) to share it failed. That this explains the calls of 20 and 40 s is a guess.
