# Calls wait over 2 s beside a congested node (open)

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

**Cause.** Not confirmed. The runs point to 08ec7da0, which [avoids a mildly slow node only while its peers have capacity](busy-nodes-were-avoided.md). The congested node may now keep its leaders and clients.
That change stays, because without it twelve machines with steal left 1.2 million calls unanswered. No fix has been tried, and the project has no test for this.
