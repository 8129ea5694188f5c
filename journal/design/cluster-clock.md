# The cluster's time

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

A leader logged its own system time, and every shard observes the timestamps of the others. Under load on 48 machines, one clock that was a year ahead
for 3 s stamped the later transactions of other shards a year ahead, at one standing instant, in the permanent history. Nothing warned of it.

Observed timestamps are the serial order, so they cannot be clamped. Only the time that a leader logs can be bounded.

## Options

Only the last was built. The others fail a required case by construction.

| Option | Why not |
|---|---|
| Bound each step by the leader's monotonic clock | A clock that is wrong from the start passes, and a real outage of an hour looks like a jump |
| The median of a shard's replicas, or of a few peers | Two wrong clocks of 1,000 can be the majority of one shard, and one shard moves all others |
| The time in the topology group's log | Actions must commit while that group has no majority |
| Gossip of all readings | Each message grows with the cluster |
| **One node collects all readings, and its replies carry the median** | |

The time server is the first node of the topology group that answers. It needs no election: any node that has readings of a majority computes the same bounds.

- A reading is an interval, from the echo of the receiver's monotonic time to its arrival. A delayed, duplicated or reordered frame widens the interval and never moves it.
- A silent node may show any time. The bounds of the median follow from that, so a minority that starts first decides nothing.
- A node moves its time only as far as the bounds require. With one node down and one clock wrong, a running cluster of three keeps its time.
- A leader without the time proposes nothing. Logging 0 instead would fill expired orders, and would date a new cluster in 1970.
- After a start of all nodes, one missing node and one wrong clock of three cannot be decided. Waiting for ever would turn that into an outage, so after 30 s
  the nodes take the lower bound. A time that is behind heals, and one that is ahead does not.

Credentials expire by the same time. Nodes verify each other's certificates at a fixed time, because those start in 2000 and a reset clock shows 1970.
A request ID's time comes from a client and moves no clock; the test for a recent ID and a query's advance of the clock read the cluster's time.

## Costs

A commit reads one atomic value and the monotonic clock. In the simulated network, 1,000 nodes send at most 2 frames of 57 bytes a second for each node, half of them from the server.
The cost on separate machines was not measured.

## Evidence

On a simulated network with delays up to 1 ms, with the largest minority of 1, 3, 4, 5 and 1,000 clocks wrong by 2 s to 50 years, every node stays within 20 ms of the true time.
200 seeds of restarts, pauses, partitions, loss and delays up to 3 s stay within the stated 1 s.

`TestMinorityOfWrongClocksMovesNoTimestamp` runs whole nodes. On 6646bba all 8 of its cases fail: 6 with a timestamp that is wrong by the clock's offset, and 2 for the missing warning.

The simulator cuts links and nodes while the time is unknown, through the fallback. In 600 seeds, 51 cuts began without the time and 7 needed the fallback. The nodes that were not cut off always got the time,
and then committed within 2 s, so no production code changed. The 1 s bound does not hold there: with one of three nodes cut off and one clock behind, the fallback takes that clock.
