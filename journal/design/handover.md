# A stopping node hands over, and a started one waits to be ready

## Problem

SIGTERM closed the sockets at once. Each shard that the node led needed an election, each client reconnected, and the calls in flight were sent again. In the
[first rolling upgrade](rolling-upgrades.md), at 60,000 actions/s, the seconds of the three stops had a p99 of 175 to 276 ms.

`/healthz` succeeded as soon as a node reached another. An independent tester (a model) emptied one node's volume, waited 0.2 s for that, and stopped the next: nothing committed
for the 15 s of the test. The node is now ready after 3.9 s in that test, and no commit is delayed noticeably.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Who moves the leaders | The controller alone. A stop must also work without a majority of the topology group, and the reconciler waits 2 s before a transfer. | The node. It waits up to 0.4 s for the controller's choice, so that no second transfer follows, and transfers one group in 100 ms. |
| All nodes stop | A timeout, until which they would pass the leaderships around. | The node first asks the other voters whether they are stopping. Three nodes then finish in 0.4 s. |
| Clients | Close, and let them send again. | A notice in the stream. The SDK opens another link first, and keeps the old one as a direct link until it has no call. |
| Clients that stay | A fixed wait, too long for a few and too short for thousands. | The wait ends when none has left for 1 s. |
| Who knows that a replica has caught up | The follower. Its commit index covers only what it has received. | Its leader, which the node polls. |
| Whether readiness can be lost again | Yes. A shard without a leader would take all its nodes out of a load balancer. | Only by isolation or a stop. |
| A new node at a new address | The silence in the topology. That is first recorded after 7.5 s, and the test of this case failed. | It asks the topology group's leader which nodes of its rack are silent. A node with data does not: after a power loss with one machine missing in each rack, none would be ready. |

## A replacement was ready without its replicas

An independent tester got a 200 from a replacement that lacked its replicas in two ways. The stop of the next rack then gave `NO_QUORUM`.

| Cause | Rejected | Chosen |
|---|---|---|
| Only the process that had joined checked its rack, so a restart skipped the check. | Every node checks: see the power loss above. Only a node without replicas checks: a replacement may have some of them. | The file `new-node`, written before the identity and deleted when the node is first ready. Directories of earlier releases lack it, and count as established. |
| The topology group's leader counts a hung node as live for about 2 s, and a stopping one until it exits. | A wait of that length, which would delay each new node and depend on the leader's ticks. | The new node also polls each node of its rack that has replicas, once all else has passed. No answer, or `stopping`, counts as down. |

The same review found that the node's own replicas were checked against the topology from before a poll, and its rack against that from after it. Both now use one version.
An established node does one more `stat` and no more polls. A new one opens a connection to each such node of its rack.

## Measurements

All are of `meridian bench rolling-restart --scale 0.1 --stored-scale 0`, 6,000 actions/s with `GOMAXPROCS=3`, one run each, on a 32-core machine that other work shared.
No run lost a session or a call, and the checker passed each.

With a load average of 9, the worst window had a p99 of 22 ms. A node exited 0.7 to 1.4 s after SIGTERM, and was ready 2 s after its start. Three seconds with transfers had a
longest wait of 155 to 160 ms, which is the channels' retransmission timeout. Other shards learn of a new leader before it has applied its first entry, and it dropped
their packets until then. A replica now keeps such packets for 150 ms. In two runs with six restarts each, at a load average near 30, the seconds with a wait above 150 ms went
from 9 to 2, which is within the noise of that machine. The deterministic test of this case fails without the change.

These runs of 30 s were meant to separate the parts. The load average was 40 to 58, and waits of 97 ms occurred before the first stop, so they show little.

| Handover of | Worst window's p99 | Longest wait |
|---|---|---|
| nothing | 57 ms | 126 ms |
| leaders | 50 ms | 104 ms |
| clients | 73 ms | 153 ms |
| both | 28 ms | 65 ms |

## Cost

A stop takes about a second, and up to 8.5 s. A restarted node gets no leadership for 10 s, so if three nodes are restarted faster than that, one leads all shards meanwhile.
A transfer still answers the calls in flight with `CODE_UNAVAILABLE`, which a caller without retries sees.
