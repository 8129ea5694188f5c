# 100,000 instances

The target is 100,000 instances of 40 players at 600,000 actions/s. Connections, renewals and the ends of sessions must not grow with instances times shards.
The workloads are `many-instances` and `many-instances-restart`. On one machine of 32 cores the target is `--scale 0.3`, which is 30,000 instances and 180,000 actions/s.
At ad0d759 that run committed 66,000 to 69,000 a second, with waits of 16 s. It had two independent causes, and the first hid the second.

**The collapse is gone and the CPU target is met, but not the targets for latency and reclaim.** These are single runs of 20 s with `--stored-scale 0` on a 32-core guest that ran nothing else. *Steal* is the time that its CPUs waited for the host, including the import and the check.

| Commit | Run | Steal, s | Committed/s | p50, ms | Worst window, ms | Nodes, µs an action | Bots |
|---|---|---|---|---|---|---|---|
| 6380b83f | With the checker, which passed | 107 | 58,000 | 16,900 | 45,400 | 346 | 135 |
| 4d172d1e | Without it | 130 | 167,000 | 938 | 3,555 | 121 | 47 |
| | With it, which passed | 15 | 180,000 | 94 | 676 | 116 | 44 |
| | Restart; reclaim in 3.4 s | 27 | 162,000 | 1,090 | 6,029 | 125 | 48 |
| 7f733403 | With the checker, which passed | 112 | 179,000 | 122 | 811 | 114 | 44 |
| | Restart; reclaim in 3.1 s. Before it, each second's p99 was 34 to 112 ms | 3 | 178,000 | 31 | 926 | 110 | 43 |
| | `peak --rate 180000 --nodes 6`, 12 s | 3 | 180,000 | 16 | 28 | 81 | 18 |

The bots need 7.7 of their 8 cores, and in most runs the slowest calls wait mainly in them. **More cores for the bots were worse**, because the nodes then saturate (05ff30a2, with 39 to 59 s of steal):

| Cores of bots, nodes | Run | Committed/s | p50, ms | Worst window, ms | Nodes, µs an action |
|---|---|---|---|---|---|
| 10, 22 | With the checker, which passed | 176,000 | 56 | 1,155 | 113 |
| 10, 22 | With profiles instead | 152,000 | 1,499 | 13,042 | 129 |
| 12, 20 | Restart; reclaim in 13.8 s | 152,000 | 541 | 7,700 | 124 |

So nodes and bots together need about 28 of the 32 cores, which leaves no room for 50 ms. In two of these runs a node was called slow at the start, and lost its leaders. Dials were 9% of the bots' profile in one of them.
Whether a node that is merely as busy as the others should send its clients away is open.

## A stall became a storm

**How we knew.** At `--scale 0.15` the run was healthy for 5 s, and after one stall stayed at a fifth of its rate. The nodes were idle, and the bots' profile showed TLS handshakes.
The suspects had been the cost of a connection in the node, admission's lanes and the renewals. None of them mattered.

A client pinged after 70 ms of silence, and dialed another node after 200 ms. With thousands of clients those pings are several times the ordinary packets, and a handshake takes a client over half a millisecond.
The clients of a bot share one event loop. Their handshakes starved it, so the others' responses stayed unread, and they dialed too. Four changes went in (6380b83f, a937e843):

- **The node announces a least timeout**, which grows with its clients. Only this helps instances that are processes of their own. A backoff in the client was rejected on paper: in a slow cluster each new call would still cause a ping, and a stall of 250 ms still a dial.
- **The clients of a loop take turns to dial.** A bound on concurrent dials was rejected, because a paused node would hold all of them.
- **Input that the loop has not read is not silence**, nor is a ping that it has not written.
- **The SDK's loop does not yield while it has a backlog.** It had read 128 sockets and then waited for every other goroutine, so a bot that was behind spent 7% of its CPU on responses.

One run each on a quiet 32-core machine, with 20,000 instances of 8 players at 120,000/s, and one node stopped for 400 ms:

| Changes | Login, s | Actions/s after the pause | Dials | Pings |
|---|---|---|---|---|
| None | 19.3 | 30,000, to the end | 629,000 | 190,000 |
| Only the announcement | 16.8 | 120,000 at once | 243,000 | 125,000 |
| Only the turns | 4.6 | 120,000 at once | 21,200 | 33,000 |
| Only the unread input | 6.6 | 120,000 after 2 s | 58,000 | 26,000 |
| Only the loop | 7.1 | 30,000 to 36,000, to the end | 505,000 | 126,000 |
| All | 4.6 | 120,000 at once | 20,700 | 13,600 |

The counts include the login, which needs 20,000 dials. The change of the loop gains nothing by itself here. `TestOnlyALoopWithAfterReadsYieldsDuringABacklog` counts the yields on one processor, and fails if either kind of loop behaves as the other. On a busy machine, a bot that had fallen behind stayed at about 9,000 of its 22,500 actions/s without it, and caught up at 36,000 with it.

**The first version was not enough.** A bot at its limit still spent 70% of its CPU on dials. With a backlog of seconds, renewals timed out, and each client then queued a dial that nothing cancelled.
The next successful renewal now does, and the turns lengthen with the loop's backlog (4d172d1e). All rows above have that commit. Its gain alone was not measured.

**Cost.** The clients of a crowded node leave it up to 2 s after it is paused or cut off. Earlier SDKs ignore the announcement.

**Not built.** A bound on the node's CPU for handshakes: the 5,000 clients of a lost node cost the other five about 1.3 s of CPU together (computed). Renewals that wait for a tick with other calls would save 7% of the packets (computed).

## The online players did not fit

With the storm gone, `--scale 0.15` was healthy and `--scale 0.3` still committed 58,000/s, at 346 µs an action. An online account takes about 4.2 kB, so a node's 600,000 needed 2.5 GB, and 40% of the default limit is 1.7.
With 6.9 GiB for each node and the change to renewals above, the run committed 180,000/s at 116 µs (b54a8497). Nothing had shown the shortage, so evictions of leased accounts now have a metric and an alert.
A larger default was rejected: several nodes may share a machine, and each grows its heap to the limit.

## The floor

A C program with one epoll loop for each gateway loop, 30,000 loopback connections and 164,000 exchanges a second, without TLS or any work, took 15.9 µs an exchange in its servers and 12.0 in its clients on the same machine.
`many-instances` has about 0.95 exchanges an action and `peak` about 0.2, so the system calls explain about 12 µs of the nodes' extra 29, and 9 of the bots' extra 25. The rest is spread over TLS and cache misses on 30,000 connections and three times the players.

## The checker

It kept about 8 kB for each account (computed): 72 bytes for each item, the final reads, and the imports until all were replayed. Each partition also had two maps for each location, with an entry for each shard.
Now 131,072 accounts are unpacked and the others take 10 bytes an item, the final reads are compressed temporary files, and a location's revocations are runs of slots (3b7ff2bd).

| 250,000 accounts, 2 million checks, 8 busy cores, `GOGC=40` | Peak live heap | CPU |
|---|---|---|
| Before | 3.1 GB | 67 s |
| After | 2.0 GB | 101 s; 69 s with the default `GOGC` |

Half of the accounts are unpacked at that size. By the heap profile, about 1.5 GB is constant and each further account takes 2.3 kB. At `--scale 0.3`, 13.6 million checks took 88 s on 32 cores.
Dividing the check among the load machines was not built: the request table and the real-time order need all calls.

## Credentials

The limit of 20,000 is now 200,000 (f2873d78). With 100,000 on three nodes of a busy machine, one run each:

| | Before | After |
|---|---|---|
| CPU of a continuous backup, which lists them every second | 40% of a core | 0.8%, with a digest of the list |
| CPU of each node meanwhile, which is 4 to 5% when idle | 11 to 19% | 5 to 8% |
| A restore, which writes a file for each | 116 s | 36 s, with 64 writes at once |

Creating them took 61 s with 200 concurrent calls, and slowed from 8,400 to 1,000 a second, because each reply scans the table for changes. A change still stores the whole list in the next increment.

## Direct links

Every client opened a link to every leader, so each node would have needed 100,000 connections, twice its limit.

- **Permits for the first clients to ask** (5dfcd49). The holders of 5,000 permits still dialed every leader, which took 38% of the bots' CPU at the start of a run.
- **Routes only while the cluster has few clients** (6801c2c, kept). A node gives routes while it is the home of at most its share of 10,000 clients. It counts home
  streams and not connections, because clients that start together would all pass a threshold on connections before any had dialed.

A call that is not routed takes up to one more round trip.

## Fences in memory

With more than 32,768 open sessions, each checkpoint evicted every fence. The next action of each session then read its fence from the store while the shard waited.
A shard now keeps the fences that it uses in memory (1d5c8fd). The gain by itself was not measured.

## Batched fences

Each open and each end of a session took a message to every shard, a confirmation and a history record there. From entry version 6 on, a shard sends its changes together,
and after 64 messages only once in a tick (3bdf04c). One run of a burst of session changes, on the state machines alone:

| Shards | Messages before | After | History records before | After | Seconds before | After |
|---|---|---|---|---|---|---|
| 12 | 220,000 | 31,680 | 120,000 | 25,840 | 0.47 | 0.27 |
| 48 | 940,000 | 180,480 | 480,000 | 100,240 | 3.9 | 2.4 |
| 192 | 3,820,000 | 1,466,880 | 1,920,000 | 743,440 | 23.5 | 13.4 |

The gain falls as the shards grow, since each batch still goes to every shard, and every shard still stores each fence.

## Fencing only the holders

A shard must refuse a checkout under an ended session. So either every shard hears of every end, or each asks the location's shard at a session's first checkout, and only those that asked are fenced.
The first grows with the shards and the second with the leases. 0755854b is a prototype of the second, with batched registrations. It has no checkpoint, split, merge or refusal, and never forgets a holder, so its cost is a lower bound.

`BenchmarkSessionRestart` replaces 10,000 sessions and checks out their players, on one replica of each shard. These are µs for each instance on a busy machine: medians of three runs for 40 players up to 192 shards, and otherwise one run.

| Players | Design | 12 shards | 48 | 192 | 768 | Rounds until all are back |
|---|---|---|---|---|---|---|
| 40 | Every shard | 43 | 72 | 228 | 1,788 | 4 |
| 40 | Every shard, with a cheaper confirmation (1c499b6f, kept) | 45 | 73 | 204 | 973 | 4 |
| 40 | Holders | 77 | 130 | 174 | 261 | 6 |
| 5 | Every shard | 19 | 42 | 275 | | 4 |
| 5 | Holders | 17 | 24 | 38 | 56 | 6 |

**The fence still goes to every shard, so that part of the target is not met.** An instance of 40 players has leases on most of 48 shards, and logins and jumps soon add the rest. Registration costs more there, and adds two consensus rounds to a checkout.
On 192 shards the whole restart of an instance costs about as much as one second of its play. Registration wins for small instances, and above about 200 shards. It would also let an instance restart while a shard without its leases is down.
It needs holders by slot range, so that splits and merges keep them, and a checker that accepts code 301 from a shard that recorded no revocation.

Renewals go to one shard. Notification polls grow with nodes times shards, but each new subscription is named once to every shard, like a fence. With 17,000 subscribers on a node, its filter of 65,536 bits would pass 23% of the other nodes' notifications (computed).
