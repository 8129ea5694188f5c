# Collections, and followers that yield to them

## Problem

At 1093685, `peak` at 240,000 actions/s on a quiet 32-core guest had worst windows of 203, 37 and 1,442 ms. The suspects were splits, leader moves, verdicts on slow nodes, checkpoints, page faults and the rounds.

Six runs of 24 s had a probe beside them, which read the nodes' logs, the collector's trace, and the kernel's counters of CPUs and disks. **No node logged any event.** Every second with a p99 above 60 ms had one of two causes:

| Cause | Evidence |
|---|---|
| A collection | Each node marked for 65 to 128 ms, about every 17 s, and the three mostly within one second. That second had a p99 of 67 to 165 ms, and the others 20 to 40. No stage stood out: each took several times as long. |
| The disk | In two runs, a write took 0.8 to 4.5 ms instead of 0.15, at the same 340 to 390 MB/s as before. It began 14 and 22 s into the load. In the first, the admission queue then reached 670 ms. |

A window of 10 s meets the limit if under 1% of its calls are slow, so one collection of each node is just about enough to miss it. `meridian bench` now names such events beside each slow second.

## Why marking delays calls

The nodes' CPUs had 7 of 24 cores idle, so I first suspected timers, which a processor does not run while it marks. Execution traces showed something simpler. Cells are the mean number of a node's 10 processors:

| | Before a collection | During it | During it, with the change below and 14 processors |
|---|---|---|---|
| Idle | 1.2 | 0.3 | 1.4 |
| Marking | 0 | 2.5 | 3.9 |
| Followers | 2.0 | 2.3 | 0.6 |
| Leaders | 1.8 | 1.4 | 2.1 |
| The gateway's loops | 1.1 | 1.5 | 2.0 |
| Goroutines that wait to run | 5 | 25 | 11 |

The rest is mostly in system calls. So a node has about one processor to spare, marking takes two and a half, and write barriers slow the rest. Go has no priorities, and the followers, which answer nobody, kept their share while the leaders lost theirs.

## Options

A throwaway build forced a collection on all nodes every 2 s, and changed the variant between collections. Cells are the p99 in ms of the second with the collection, from the runs with little steal. The two series had different builds, and the second had its data in memory.

| Variant | First series | Second series |
|---|---|---|
| Unchanged | 81, 92, 93, 96, 121 | 91, 95, 100, 109, 111, 143 |
| Timers of the rounds as reads of a `timerfd` | 67, 81, 87, 98, 140 | |
| A follower sleeps between entries while no processor is idle | 79, 93, 106, 112, 131 | |
| Both, and `runtime.Gosched` after each entry | 62, 71, 96, 108, 125, 154 | |
| It also sleeps during the collection | | 104, 107, 117, 159 |
| That, with 14 processors | | 45, 53, 62, 79, 94, 110 |
| Only 14 processors | | 76, 95, 102, 120, 127, 162 |
| **No follower starts a batch during a collection, and at most four apply at a time** | | 51, 63, 63, 67, 72, 91 |
| That, with 14 processors | | 58, 60, 71, 86, 87, 96 |
| No collection | 26, 32, 32, 58, 112 | |

In the trace of the sleeping followers, they still took 2.5 processors during the collection; I did not find out why. The chosen rule is in the host's loop, where the simulator runs it too. Its two parts were not measured separately.

**The cost.** A follower may be 250 ms behind instead of 100, so a failover during a collection or an overload has that much more to execute. The runtime does not say whether it is marking, so the node infers that from the counts of its pauses.

## Less to mark

A runtime that timed each scanned type gave 130 ms for a node with 2.5 GB of live heap.

| Objects | Share |
|---|---|
| Entries of Pebble's block cache, which are Go objects without cgo | About 19%, judged by their size classes |
| Notifications, which were 386,000 of the 755,000 objects | 11% |
| Fences, one for each location and shard | About 9% |
| The books | 11% |

The notifications are now in slabs, which also saves an allocation for each. Their effect on the latency was not measured by itself. The rest is flat, and was left.

## The disk

It became slow in 7 of 12 runs, from 14 s into the load or later, which is after the first checkpoints have raised the writes from 270 MB/s to between 350 and 530. It then still took about 330 MB/s. That looks like a limit of the host, which was
[not confirmed earlier](disk-sharing.md) and is not proved now. All three nodes share that disk, so no majority avoids it. Nothing was changed.

## Result

**The target is not shown.** Two series of runs with the final code, the natural collections and the data on the disk both met a busy host, and no run of either build held 240,000/s. The first lost up to 10 cores to steal. The second:

| Build | Steal, cores | A write took 3 to 14 ms from second | Committed, thousands/s | p50, ms, of the first 10 s |
|---|---|---|---|---|
| Followers do not yield | 1.3 to 4.8 | 16 | 209 | 21 to 51 |
| They yield | 1.2 to 3.6 | 20 | 224 | 30 to 118 |
| They yield | 1.2 to 4.0 | 16 | 218 | 29 to 40 |

So the only evidence of a gain is that of the forced collections, about a third of their p99. In these three runs the disk was the larger cause: once it was slow, the cluster committed less than was offered until the end. The next step is
to write less. The log and the history take 270 MB/s, and checkpoints about 100 more.
