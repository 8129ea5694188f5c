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
balance needs a target that can take the half. And a node's replicas are limited, because hot keys that keep moving would cost two shards each, without end. [Merges](merges.md), which came later,
free that limit after a day.

`split-rate` exists because a split follows a burst only after seconds. It also lets the checker's light traffic drive real automatic splits under kills, partitions, an old disk and a continuous backup.

## Wrong guesses

- **A split from 50% of a core.** A hot book at 58% was split off: a stall of 142 ms, and no gain. At 60%, a shard of three hot books had a p99 of 23 ms, and its split stalled it for 580 ms. It is now 75%, and 85% with a hot slot.
- **Leader moves from 50% of a node's cores.** Nodes of one core reached that with 3,000 actions/s, mostly for heartbeats and syncs, and exchanged leaders five times. It is now 60%, and needs 10,000 commands a second.
- **Splits only on healthy nodes.** When three idle nodes joined three saturated ones, all of those counted as slow within 2 s. That blocked the split that would relieve them.
- **No split without an idle target.** Three shards on six saturated nodes stayed four. A busy cluster now splits until each node can lead one.
- **Even counts at any load.** On 12 machines at 400,000 actions/s and 65% of their cores, two splits were followed by two copies and about ten leader moves that only evened the counts. The p99 was above a second for 9 s.
  Such a move now needs a target below 50%. That was not measured again there. The model of 1,000 nodes then takes 240 steps instead of 60 to stop, with 2 of its moves after step 120.
- **A search over all nodes for each step of a chain.** A plan for 1,000 busy nodes took 200 ms of a 100 ms tick. It takes 13 ms (`BenchmarkPlanUnderLoad`, on a busy machine).

## A move needs a gain, and a split needs idle cores

On [twelve machines](../measurements/twelve-machines.md) the planner saw nodes at 65% of their cores, while a tunnel used most of the rest. Four changes follow from that run. They were tested in the model and the replica's tests, and not on those machines.

| Change | Effect |
|---|---|
| A node reports the cores that are neither its own nor idle, from the idle time of the processors that it may use | No split for a second core, and no copy for load, without a quarter of the cores idle. A split needs that on every replica's node, since followers execute every entry |
| A move for the counts needs the same 10% as one for load. A light load has no measured part, so it still evens the counts | In the model, three splits on 12 nodes at 12 to 40% of their cores were followed by 3 copies, and now by none |
| The tolerance is 15% after 20 s without a change | A fixed threshold lets noise take, sooner or later, each move that is near it. The model of 1,000 nodes made one at step 260, after 190 steps without any |
| The snapshot for a learner of a healthy group takes a minute, at no less than an eighth of the rate | A rebuild keeps the full rate |

The first rule for copies had no exception. Saturated nodes then kept their replicas beside nodes at 76%, and a cluster that was saturated everywhere stayed uneven, so a source at 90% may still give one away.

The catch-up after a snapshot is not slowed. It uses one core at most, and must outrun a shard that may need most of one. The planner counts a core for each copy instead.

## Measurements

All are single runs on a quiet 32-core machine, without the checker.

`meridian bench hot-spots --stored-scale 0 --duration 40s` committed 180,000 actions/s. The shard of the three books was split 8.5 s after they began, at 75%. Each second's p99 was about 29 ms before that, 680 ms
[in the split](split-pause.md), and 27 ms from 12 s after the books began. The move to the second pair of keys cost three seconds of 73 to 133 ms, and split nothing. So the load was back within 50 ms in 15 s, but
this machine did not need the split: batches grow with the load, and 165,000 sells a second did not fill the shard's core.

On six nodes of two cores each, `hot-spots --scale 0.4` committed 80,000 actions/s with under one busy core in each node. The planner changed nothing. A run in which a hot spot saturates a node is still missing.

Growth from three nodes to six, each with two cores of its own, from three shards, under about twice the `peak` load that three could commit. The ratio is that of the last 10 s, 30 to 50 s after the join, to the 10 s before it.

| | Ratio | Shards | Leaders of each node | Client connections of each |
|---|---|---|---|---|
| Counts only | 1.33 | 3 | 0, 0, 0, 1, 1, 1 | 45 to 271 |
| By load | 1.15 | 4 | 1, 1, 1, 1, 0, 0 | 2 to 318 |
| Splits until each node can lead (with much CPU steal) | 1.26 | 6 | 0, 2, 1, 2, 0, 0 | 0 to 378 |
| **And a saturated node does not count as slow** | 1.47 and 1.23 | 6 | 1 each, with 3 replicas | 284 to 317; 306 to 346 |

The verdict of a slow node sent all leaders and clients from the saturated nodes to the others, which then became slow. The last row exempted every saturated node. The code does so only for two minutes after a join,
because a node with slow processors is saturated too; that form was not measured.

**The target of 1.7 is missed**, although the placement ends even. The six nodes were still overloaded. Refusing the excess costs them CPU, and six shards have more transactions across shards than three; neither cost was measured.
On a busy machine, with one core each and 90,000 actions/s offered, six nodes committed nearly all of it in two runs, against about 50,000 and 60,000 before.

The replica count went from three to five in 10.0 s, and back in 0.4 s, on real processes at 30,000 actions/s. The rate held, and the checker found no violation. That was one run on a busy machine, with the data in memory.

## Growth, measured again

Six nodes cost little more for an action than three. Each had two cores and one shard to lead, from the start, with `peak` on 600 instances for 14 s, on a busy machine:

| Nodes | Offered/s | Committed/s | CPU for an action, µs |
|---|---|---|---|
| 3 | 100,000 | 100,000 | 42 |
| 3 | 220,000 | 99,000 | 46 |
| 6 | 170,000 | 169,000 | 47 |
| 6 | 220,000 | 137,000 | 56 |
| 6 | 240,000 | 215,000 | 46 |

Other processes took a varying part of those cores. By these costs the CPU allows about 1.8 times the rate. Runs of the growth itself showed two faults on the way there.

- **A saturated node counted as slow** although the cluster had just grown, because it shared its cores and used less than 80% of them. The exemption now takes the test for a busy node, which counts the available cores.
- **Each leader move restarted a snapshot.** One copy began three times and took 31 s, where its last attempt took 9. The new node's first leadership waited for it. Leaders no longer move for balance during a copy.

| Growth from three nodes to six | Machine | Six shards after, s | Ratio |
|---|---|---|---|
| Before both changes (the first with one core a node) | Busy | never; 30 | 0.75; 0.60 |
| With the first | Busy | about 70 | 1.22 |
| With the first | Quiet, with CPU steal | | 1.23 |
| With both | Busy | 30 | 0.74 |

On the busy machine a saturated node got as little as half of its cores, so those ratios do not measure the target. The last run reached 1.38 after 20 s, and fell as the machine's other load rose.
**The target of 1.7 is still missed.** On the quiet machine, 70 s after the join, the nodes had 2 to 4 replicas, 0 to 2 leaders and 128 to 608 connections, and more than twice their rate was still offered.
A replica move that evens the counts needs a target below half of its cores, which such a cluster lacks, and the splits add their replicas where the parents are. Splitting only after the replicas have spread was not tried.

## A hot spot that saturates a node

**The target of 50 ms within 15 s is missed.** Six nodes of one core had 12 shards, and two hot books in shards with the same three nodes, in one run for each rate on a busy machine.

| Sells/s | |
|---|---|
| 90,000 | A leader moved within 4 s, and three replicas within 12 s. The rate held, but the p99 of a second was 0.4 to 5.4 s for 30 s, and 70 to 220 ms from 33 s on |
| 130,000 | Every node was saturated, and the backlog grew for the whole run. So it did with four such nodes and four books on a quiet machine |

A leader move helps little, because every follower executes a hot book too. A copy takes several seconds at its paced rate, and its source is the saturated leader. The light shards' leaders and replicas then moved
about 20 times among nodes at 60 to 98% of their cores: an idle node of one core already uses 45% for its rounds, which leaves the thresholds little room.

## A light load kept the leaders uneven

`TestRollingUpgradeKeepsEveryPromise` once waited in vain for every node to lead a shard. All four nodes used about 3% of their cores. Node 2 followed all four shards
and led none, and node 1 led both of its two. A move for the counts must lower the load, and node 2's work as a follower made its load the higher one.

That condition exists so that a move for the counts cannot cause one for load, which would undo it. Dropping it for every idle source would allow that cycle, so it was not
tried. Instead the planner ignores the rates while no node could be busy under any placement: the whole cluster has less than `minBusyRate`, or uses less than 40% of its
smallest node's cores. The test was not changed.
