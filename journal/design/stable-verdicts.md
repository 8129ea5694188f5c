# Stable verdicts on slow nodes

This continues [slow-nodes.md](slow-nodes.md).

## Problem

- **Saturated nodes were named slow.** Six starved nodes had 12 verdicts in 75 s. The nodes of one shard were named in turn, and several times one led all six of their shards.
- **A machine with steal came back again and again.** One of twelve lost 2.7 to 4 of its 8 cores in every run. Without leaders its delays looked normal, so it got them back two to four times a minute. It handled 2% of the actions and caused 26 to 32% of the slowest 1%.
- **One node led seven shards where two were its share.**

## Busy nodes

Near saturation a small difference in load makes a large one in delay, and the peers have no room for more work.

| Option | Verdict |
|---|---|
| A saturated node is never slow | Not built. A node with slow processors is saturated too |
| A higher ratio for a saturated node | Not built. Real verdicts had ratios of 11 to 32 in the apply delay |
| **A busy node disregards its busy peers** | Chosen. The report has one more field, which earlier releases ignore |

A node is busy only with its own work. Otherwise nobody would be named on a machine that other programs saturate. So nodes that such programs starve in turn are still named in turn.

With 200,000 actions/s offered to six nodes of two cores, the old build had one verdict just before the load, and the new one none, in one run each. That shows little. In a flood, the new build still named two nodes by their sync time.
They had been pinned to two cores after they had started with three, so they may not have counted as busy.

## Steal time

It is the one signal that does not fall with the load. It is the mean of the whole machine, so nodes that share a machine cannot differ in it. A peer of an earlier release counts as no better.
On twelve machines at 600,000 actions/s, the p99 was 126 ms over 110 s, against 160 to 430 ms in earlier runs, and the machine with steal returned once.

## Intermittent faults

If delays recur during the hold, the hold becomes a multiple of the normal interval before them. The cells are the simulated verdicts in ten minutes, as the mean of 50 runs with exponential times:

| Mean burst; mean interval | Before | **4 times** | 8 | 16 |
|---|---|---|---|---|
| 0.2; 1 s | 2.6 | 1.5 | 1.4 | 1.3 |
| 0.6; 5 s | 2.5 | 1.5 | 1.3 | 1.3 |
| 1; 10 s | 3.0 | 2.1 | 1.8 | 1.7 |
| 1; 30 s | 3.5 | 3.0 | 2.8 | 2.6 |

The first verdict is unavoidable. Higher factors gain little, and keep a recovered node out for longer.

## Leaders

A busy node now passes a leadership to a busy node with two fewer without waiting for the shard's 3 s, and chains may pass through busy nodes. In the planner's model, with 12 nodes at 70% of their cores:

| Case | Before | After |
|---|---|---|
| 12 racks and two slow nodes: pairs of the 66 that leave a node with four leaders | 6 | 2 |
| 3 racks, two slow nodes of one shard, and one returns while the shards cool down: leaders of the three | 0, 0, 6 | 3, 0, 3 |

**With three racks no chain exists.** The placement reuses the same three nodes, so that a double failure seldom hits a shard, and their leaders cannot leave them. One slow node costs each of its peers half as many leaders again.

The logs showed two ways in which one node gets all: a node is named just before its peer's probation ends, or a leader with a stalled write passes on its leaderships and the planner accepts that as "its disk is faster".
On a shared disk that rule and the balance undid each other within 0.2 to 1 s. That is not damped, because a longer wait would also keep the leaders on one node for longer.
