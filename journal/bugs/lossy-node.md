# A node whose links all lost packets kept its leaders and clients

**Found by** the fault runs of the release, and reproduced by an independent tester (a model) of network faults.

**How it showed.** With 10% loss on all links of one of six nodes, calls waited 9.7 to 14.2 s.

**Cause.** Every detour of that node begins on a lossy link, and nothing moved its work elsewhere.

**Fix.** The transport reads each connection's retransmissions from the kernel, less those that proved needless. Stamps tell the peer whether the link is lossy, and how many lossy links the sender has. A node that is worse than most of its
peers acts as isolated, so its clients leave, and reports that to the controller, which gives it no leaders. When that begins, it drops its shards' frames for 1.5 s, so that the others elect new leaders.

| Attempt, at 6,000 actions/s | Longest wait |
|---|---|
| Only the clients leave, and the controller moves the leaders | 5.1 s. The loss was noticed in 0.6 s, but no transfer happened, and an election came 4 s later. The reports and the new topology use the same lossy links |
| And 1.5 s of silence | 1.7 s and 1.5 s |

Counting detours or stalls instead of retransmissions was not built. A cut that heals, and a starved processor, cause those too.

**Cost.** One system call for each connection every 250 ms, a byte in each stamp, and the field `has_lossy_links`. A shard that needs the lossy node for its majority pauses for 1.5 s. A machine whose
network drops packets because it is saturated counts as lossy too. The measurement needs Linux, and does not see loss beyond a TCP proxy.

**Tests.** `TestConnectionIsLossyOnlyWhileItRetransmitsAndMakesProgress`, `TestOnlyANodeWhoseLinksAreWorseThanTheOthersIsLossy`, `TestNodeThatBecomesLossyIsSilentForAnElection` and `TestLeadersLeaveANodeWithLossyLinks`
cover one step each. The whole was run only with packet filters in network namespaces, which need root.
