# Slow nodes

## Problem

One node of six that was stopped for 80 of each 114 ms raised the cluster's p99 from 12 to 87 ms for as long as it lasted. It passed every liveness check, since no pause reached the election
timeout, and `status` had no warning. Draining it left 78 ms, because its clients stayed. Only slow disks were detected, by two rules that did not know of each other and moved no client.

## Who judges

| Option | Verdict |
|---|---|
| The controller, from the nodes' reports | Not built. Reports are 300 ms apart, a new controller plans nothing for 2 s, it may be the slow node itself, and actions must not need the topology group |
| Each peer, from its own round trips | Not built. Peers would disagree, each with its own hysteresis, and no round trip shows a slow disk |
| **Each node judges itself against the delays that its peers report, and tells them** | Chosen. A verdict has one author. The slow node is late by one pause at most, and one that pauses for longer loses its elections |

Peers are the nodes that share a shard, since only they can take its leaders. Reports thus cost ten small frames a second on a few links, whatever the cluster's size. Other nodes, which need the verdict for relays
and for their clients, read it from the topology.

## The signals

- **Scheduling delay** is the lateness of a timer with a random period. A fixed period could lock onto the phase of a quota.
- **Apply delay** is that of the median replica. The maximum would follow a hot shard from node to node.
- **Round trip delay** is the least excess over a link's baseline, among all links. A slow node raises that of its own links, but only one link of each peer. A distant site has none.

The first version reported the median of five windows. Six nodes that drew their delays from one exponential distribution, with a mean of 20 ms, then had a false verdict within a simulated hour: most peers looked
idle by chance. With the second highest of five they have none, at means of 2, 20 and 200 ms. Neither did six real nodes at 240,000 actions/s, which were saturated, with a p99 of 134 ms.

A slow peer does not count as better, because it has shed its load. Otherwise an overload could evict one node after another. The cost: where three nodes share all their shards, a second slow node is not
named until 10 s after the first has recovered. That is the probable cause of a p99 of 79 ms during the quota of one short run.

## Result

`meridian bench slow-node --stored-scale 0 --skip-verification` at 60,000 actions/s on a quiet 32-core guest, one run of each build. They lasted 30 s before and 50 s after, and other changes lie between them, which
is why the healthy p99 differs. Times are in ms.

| Fault | Before: healthy p99, from 2 s | After: healthy p99, from 2 s | Verdict after | Mitigated after |
|---|---|---|---|---|
| Stopped for 80 of 114 ms | 17, 102 | 25, 24 | 580 | 900 |
| Half the CPU | 14, 97 | 22, 25 | 720 | 1,000 |
| Syncs 30 ms slower | 14, 20, mitigated after 1,600 | 21, 22 | 760 | 1,000 |

The slow node remains a follower in all three, so these figures also show that a slow follower delays no commit at this load. We changed nothing for that. Flow control is for each follower, a digest needs a
majority, the clock's round trip is a minimum, and fences, quotas and notifications involve only leaders. Leaders and clients were not measured separately; the drain above shows that leaders alone gain little.

Of the second, 0.6 s is evidence, and the rest is the transfers and the clients' moves, which are spread over 0.5 s. Less evidence would let two pauses of a healthy machine evict it.

A quota can bind only while the node leads, so the node looks healthy once it has been evicted. The hold therefore grows fourfold with each relapse. In this run the halved quota stayed abnormal without leaders.

## What the table replaced

The controller's median of sync times and the leader's own slow-disk timer are gone. The price is that neither acts between the start of an upgrade and its switch, because an earlier release closes a connection on an unknown service.

A restarted node waited 10 s for leaders. The table now shows when it has caught up and has matched its peers for a second. The timer remains for a node that returns twice within a minute, which its own new process cannot know.

The detours' monitor, the assessment of packet loss and the router's search for leaders remain separate. They act within 50 to 300 ms on the loss of a path, where the table needs a trend. A detour may still use a slow node as its relay.

## Leaving a dead node

The shards of a paused node had new leaders after 280 ms, but its clients waited for their own timeout of 400 to 600 ms, and a node that was cut off answered pings for 150 ms more.

`peak --scale 0.25` with one fault, on a busy machine, one run each:

| Client's timeout | Pings are answered for | Longest wait: pause | Cut |
|---|---|---|---|
| 200 to 250 ms | 75 ms | 335 | 425 |
| **200 to 250 ms** | **60 ms**, which ends before the first ping | | 359 |

The cost is that a pause of 200 to 400 ms now makes that node's clients dial another. The timeouts after repeated suspicions and after an outage keep their lengths.

The full `machine-loss` then had longest waits of 3.7 s for the pause and 2.3 s for the cut, in very few calls. Its first fault makes clients return to the restarted node over the next seconds. One that did so
just after the next fault left its calls on the old link, which was not pinged. We inferred that from the code, and a test reproduces it. With pings on that link,
a kill and then a pause 14 s later had a longest wait of 390 ms, and with a cut instead 349 ms, in one run each at scale 0.25 on the busy machine. The full workload was not run again.

## Hedged calls

`fa0da6e` sends a copy of an overdue call through a second, permanent connection, within a budget of one copy for ten answers. It was removed.

| Case | Without | With |
|---|---|---|
| Stopped for 80 of 114 ms, copies after 30 ms: p99 of the two worst seconds; longest wait | 105, 78; 229 | 101, 100; 306 |
| Slow disk, the same | 77, 108; 323 | 132, 108; 554 |
| Half the CPU, the same | 46, 185; 414 | 1,581, 1,262; 2,179 |
| Cut off, on the busy machine: longest wait. Copies after 100 ms, and a timeout of 450 ms | 359 | 408 |

A copy avoids a slow gateway, but not a slow leader, and the node is both until the verdict. The third row is not a fair comparison: that victim had taken over the leaders of the first. Copies may also have added
load to it, which we did not measure. The first version moved a call instead of copying it, and waited for the whole fault whenever the second connection led to the failed node. A hedge would also double the connections.

## A lost quorum

`quorum-loss --duration 40s --stored-scale 0` on the quiet guest, one run each. Times are from the return, in s. A leader with a long replay now transfers at once, as in `8eb307d`.

| Build | Last shard commits | Backlog ends | New calls normal | All normal |
|---|---|---|---|---|
| With that transfer | 0.7 | 3.5 | 2.6 | 3.6 |
| And a client's window of a quarter of its backlog instead of a sixteenth, and 32 ms of delay for deferred requests instead of 16 | 0.7 | 3.3 | 3.6 | 3.6 |

The second gains little and raises the p99 of new calls from 49 to 86 ms, so it was not kept. As in [the backlog's entry](outage-backlog.md), the bottleneck is the spare capacity.

Later, deferred requests came to share the ordinary limit in a node's first minute. At scale 0.25 on the busy machine, the backlog of a 10 s outage then took 1.8 s instead of 2.9 s, in one run each. In the later run, the p99
was 80 to 280 ms from 3 s after the return until the end. We do not know whether that was the machine's load or the earlier return of the leaders.

## The hold is 9 s

The runs above had a hold of 10 s. Leaders then returned to a recovered disk later than the 10 s that `TestLeadersLeaveASlowDisk` had always allowed, and its limit was raised to 11 s.
The hold is now 9 s, and the limit is 10 s again.

One later run of `slow-node --scale 0.15 --rate 20000 --duration 85s`, on a busy machine, passed the checker. Each verdict came within 0.9 s, and there was no other. The healthy p99 and that from 2 s into the fault were
114 and 43 ms for the stops, 39 and 29 for the quota, and 44 and 54 for the disk. The first healthy figure is the machine's noise.
