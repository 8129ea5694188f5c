# Calls waited over 2 s beside a congested node

**Found by** the script of an earlier bug, H3, on 313d0adf. One of six machines has 1.3 times the bandwidth that it needs, and another loses power for 3 s. No call may wait longer than 2 s. Nothing was lost or unanswered.

| Build | Longest wait, s, on a busy machine |
|---|---|
| 98d9846c | 0.7, 0.5, 1.8, 1.4 |
| 76fd44ce | 0.8, 0.9, 1.4 |
| c49c269a | 1.7, 2.1, 1.1 |
| 0086118b | 0.7, 0.9 |
| 08ec7da0 | 7.4, 1.8 |
| 0015c185 | 3.5, 1.5 |
| 313d0adf | 2.7, 2.2, 2.1, 3.2, 2.8 |

**Cause.** 08ec7da0 [avoids a mildly slow node only while its peers have capacity](busy-nodes-were-avoided.md), and called a round trip delay below 80 ms mild. But a full link delays a packet only by the size of its queue, 60 ms here, while the
backlog grows in the senders. In a pair of runs, 98d9846c named the node for 50 and 61 ms, and b5ec0d01 never did, so it kept its leaders and clients.

**Fix.** A round trip delay is severe once it exceeds the node's scheduling delay by the usual 20 ms. One that a lack of CPU explains stays mild, which was the case that 08ec7da0 was for.

| Alternating runs, with a load average of 43 to 85 | Longest wait, s |
|---|---|
| b5ec0d01 | 1.7, 1.7, 1.0, 1.2 |
| With the fix | 1.3, 0.7, 0.9, 1.1 |

The old build passed these four runs and named the node in each, so they show only that the fix is no worse.

**Cost.** A node with a full link is avoided also when its peers are short of CPU.

**Tests.** The case "a link with a queue of 20 ms" of `TestSeverelySlowNodeIsAvoidedBesideSaturatedPeers` fails without the fix. `TestRoundTripDelayFromSchedulingIsNotSevere` guards the other side.
