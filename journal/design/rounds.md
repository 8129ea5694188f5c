# The time between two rounds on a network

**Problem.** Rounds were 0.5 ms apart whenever the disk was fast, which had been tuned on loopback. Between machines a commit takes 2 to 12 ms, so close rounds buy almost nothing,
and each costs three syncs and four packets however few calls it has. A shard also had at most three entries in flight. Once a commit took longer than three rounds, that limit set the pace: at
300,000 actions/s on 12 machines the gap between two entries was 2.5 to 3.9 ms at the median but 10 to 15 ms at p99, with rounds fixed at 2 ms.

All runs are `peak-uniform --stored-scale 0` without the checker, on 8-core guests. Where a row says "in turn", one run switched between the settings every 4 s, which cancels the drift of the machines.

| Change | Before | After |
|---|---|---|
| 3 to 16 entries in flight, 12 machines, 300,000/s: p99 of the gap between entries on two nodes | 9.8 and 14.5 ms | 4.2 and 6.8 ms |
| Rounds of 2 ms and a write pause of 1 ms, 6 machines, 60,000/s: packets an action; CPU; p50 | 3.2; 181 µs; 20.2 ms | 2.6; 174 µs; 19.3 ms |
| Rounds of 1, 2 and 3 ms in turn, 12 machines, 150,000/s, routed: p99 | | 56, 67 and 53 ms: noise |
| Rounds of 30%, 60% and 100% of the commit latency, at most 5 ms, in turn, 12 machines, 220,000/s: p50; p99 | | 38; 98, then 40; 107, then 40; 113 ms |

**Choice.** Two thirds of the median commit latency, at most 3 ms, and 12 entries in flight. Up to 3 ms no run showed a loss of latency; at 5 ms one did. The median is tracked by steps of a fixed
ratio, so an election or a stall does not stretch the rounds after it. On loopback the rule gives about the earlier interval.

**What is left of a node's fixed cost.** On 48 machines at 60,000/s, a profile of one node had 0.56 cores for its 1,250 actions a second, or 450 µs an action, without the one-time population of its heap:

| Part | µs an action |
|---|---|
| Go scheduler: waking threads and looking for work | 100 |
| Frames between nodes, written and read | 110 |
| Client connections | 65 |
| Log writes | 50 |
| Raft | 40 |
| Execution and deltas | 45 |

Nine tenths of that is paid for each packet and each wakeup, not for each action. The population of the heap was another 0.43 cores in that 6 s profile, since the host supplies each page slowly; it ends after about 15 s.
With `GOMAXPROCS=2` and rounds of 100%, the whole run cost 766 µs instead of 1,032, with a p50 of 21 ms instead of 18. Not built: fewer processors for a lightly loaded node, leaders on
one node of each set of three so that they share rounds, and writing a Raft frame from the loop that made it.

**Relays.** They started at 33 nodes, and put a node in the path of most packets of a 48-node cluster. They now start at 65. That was changed together with routing and not measured alone.
