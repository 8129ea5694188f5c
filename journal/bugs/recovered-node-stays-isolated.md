# A node that had recovered from packet loss stayed isolated

**Found by** an independent tester (a model) of the fix in [lossy-rack.md](lossy-rack.md), which caused it.

**How it showed.** All links of one of 12 nodes lost 10% of their packets for 6 s. If one link stayed lossy, the node failed its health checks and got no leaders
until that link was repaired, although it reached a majority of its shards without loss. If none stayed lossy, it was isolated for 21 s instead of 5 s.

**Cause.** A node without clients and leaders exchanges no frames with the replicas of other shards. Two rules took these idle links for stalled ones.
One kept the node lossy while the peers with a recent report lacked some majority. The other counted the last report of a lossy link for 15 s.

**Fix.** A link without a recent report counts in these rules only while it is monitored, which takes an overdue echo or a detour.

| Case | Before | After |
|---|---|---|
| Time of isolation, one link stays lossy | Unlimited | 6 s |
| Time of isolation, all loss ends | 21 s in two of three runs | 9 and 6 s |
| Longest wait around a lossy rack, in concurrent runs | 1.4, 2.1, 1.1, 1.6 s | 1.4, 1.3, 1.6, 1.4 s |

Four earlier runs of the rack with the fix gave 1.4, 1.5, 1.5 and 2.0 s. The last exceeded the target of 2 s, in the first second of the loss, before any report can be too old.
The load average on 32 cores was about 60.

**Cost.** A node no longer stays isolated for lossy links that it does not use. If its returning clients need them, it has to detect their loss again.

**Test.** `TestRecoveredNodeIsNotKeptLossyByIdleLinks`.
