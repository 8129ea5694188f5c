# Placement by load

## The problem

Three balancers counted replicas and leaders. With four hot books on shards that one node led, a fifth node joined and three of the four stayed
where they were. A shard that filled its core stayed so until an operator split it in the middle of its slots, which is seldom the middle of its load.
Nothing said why a replica moved, and nothing could stop it.

## One pure function

`placement.Plan` takes a description of the cluster and returns decisions, each with its reason as text. It replaced the placer, the leader balancer and
the search for chains of replica moves; their repair rules moved into it unchanged, and their tests passed with new helpers only. Leaders and replicas are two *roles*
of one balancer. The controller keeps what needs time: the moving averages, and how long ago a shard changed.

A model carries the decisions out and measures the result with 3% noise. 60 random clusters must each stop changing, and one of 1,000 nodes and 2,000 shards.

## What a load is

| Option | |
|---|---|
| The time in which a shard executes | It is the true cost, but it depends on the node that measures it: a saturated node's shards look heavy, and become light when they move. Only splits use it |
| The node's CPU use | It includes clients, imports and copies, which a move does not take along. It only decides whether an imbalance matters |
| **Commands a second** | It adds up, and is the same on any node. It takes a kill of 400 items for one loot, so it needs shards with similar mixes, which hashing gives |

These were argued, not built. The weights (a leader twice a follower, a read 0.3 commands, an idle shard 1,000) are estimates: in a profile at 240,000 actions/s the three replicas'
execution was 60% of the CPU. The leader counts the commands of each entry, and decodes about 500 a second to find their slots. Entries with bulk calls do not count, or
the import before a game's launch would split every shard for good.

## No move under a steady load

Every move lowers the higher of two loads, so the sorted list of loads falls and the moves end. Noise could undo that, so a move for load must gain 10%.

The first design balanced by load on busy nodes and by counts on the others. That oscillates: the move makes the node idle, and the counts move the shard back. So there is one load, with
a constant for each shard. A move that evens the counts needs only half that constant as its margin, but must lower the same load. A replica's load omits the leaders, so a leader move never causes a copy.

The price: a node with a hot shard's replica has an average replica load, and leading that shard comes on top. In the model of 1,000 nodes, the busiest needed 1.06 of its
core after 551 moves, where the mean was about 0.75.

## Splits

The leader reports its slots in 16 ranges of equal load, with a hot slot as a range by itself. The boundary nearest to the median is then also the one beside a hot slot, so one rule does both.

A split cannot be undone, so most rules are against it. The leader needs an idle core. A command counts for at most 50 µs, or a shard that waits for a disk or a CPU would look busy. A split for
balance needs a target that can take the half. And a node's replicas are limited, because hot keys that keep moving would cost two shards each, without end. Merges would lift that limit: they
would be one more `Action`, planned last, for neighbours on the same nodes.

`split-rate` exists because a split follows a burst only after seconds. It also lets the checker's light traffic drive real automatic splits under kills, partitions, an old disk and a continuous backup.

## Wrong guesses

- **A split from 50% of a core.** A hot book at 58% was split off: a stall of 142 ms, and no gain. It is now 60%, and 75% with a hot slot.
- **Leader moves from 50% of a node's cores.** Nodes of one core reached that with 3,000 actions/s, mostly for heartbeats and syncs, and exchanged leaders five times. It is now 60%, and needs 10,000 commands a second.
- **Splits only on healthy nodes.** When three idle nodes joined three saturated ones, all of those counted as slow within 2 s. That blocked the split that would relieve them.
- **A search over all nodes for each step of a chain.** A plan for 1,000 busy nodes took 200 ms of a 100 ms tick. It takes 13 ms (`BenchmarkPlanUnderLoad`, on a busy machine).
