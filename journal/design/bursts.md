# Surviving a burst with default settings

## The problem

Twelve machines of 8 cores start with 12 shards, and a shard uses one core. A step from idle to 600,000 actions/s, with 2 billion items, committed 407,000/s with 2.4 cores idle on each machine.
The first split was planned after about 5 s, and seven took 1 to 20 s each, one at a time. Two copies started meanwhile, only to even the counts that the splits had changed. The slowest 1% of the calls took 56 s.

## How many shards

The same machines with a fixed count, one run each:

| Shards | Committed of 600,000/s | p99 | CPU, µs an action | At 60,000/s: p50, ms; CPU, µs |
|---|---|---|---|---|
| 12 | 407,000 | calls unanswered | 122 | 19.5; 312 |
| 24 | 578,000 | 10.7 s | 97 | 20.0; 273 |
| 48 | **600,000** | 227 ms; the longest call 1.5 s | 87 | 22.3; 320, in a noisy run |

So the target is 1.5 replicas a core. The first guess was one, or 36 shards, from the serial part of an action's CPU time. It was raised before it was measured.

## When to get them

| Option | Result |
|---|---|
| More shards at `init` | The fixed counts above. It knows neither the other nodes' cores nor their later number, and would give three processes on a laptop or in a test dozens of shards. Not built |
| Split ahead by sessions or leases | Not built. They rise at the login, seconds before the load, and a new shard starts with nothing in memory. They also fall every night, which a merge rule would have to allow for |
| **Split ahead by size** | Chosen. The size precedes the players, is crossed early in an import while the shards are small, and hardly falls. It also covers a cluster that has grown or was upgraded |
| **Concurrent splits in a burst** | Kept for small clusters. It raises the throughput, but cannot meet the target |

`meridian bench peak --stored-scale 0 --shards 2 --rate 240000 --duration 20s --skip-verification` on a quiet 32-core machine, three runs alternating with the commit before 2940987d. At `--scale 1` the cluster is large, and at 0.2 it is just too small.

| | Committed, thousands/s | p99 | Longest call | Shards at the end |
|---|---|---|---|---|
| Before, scale 1 | 137, 119, 141 | 40, 46, 29 s | 49 s; unanswered in two runs | 2, 3, 3 |
| **Split ahead**, scale 1 | 240, 240, 240 | 60, 66, 92 ms | 389, 317, 438 ms | 16 |
| Before, scale 0.2 | 145, 137, 144 | unanswered | 71,000 to 103,000 calls unanswered | 4, 5, 4 |
| **Burst only**, scale 0.2 | 203, 211, 193 | unanswered, 16 s, 18 s | 71,000, 1,500 and 37,000 unanswered | 16 |

The 14 splits ahead took 4 to 5 s in all, during imports of 12 to 13 s, against 10, 10 and 20 s before. In the burst they took about 25 s. On the twelve machines, an import of 178 s went from 12 to 48 equal shards, with 12 replicas on each node.
At 60,000/s that cluster had a p50 of 26 ms, a p99 of 73 ms and 296 µs, against 20, 76 and 308 with 12 shards. Those were different sets of machines, the later with more steal, so a cost of a few ms in the median is possible and not shown.

All wide shards split together and into equal parts, so the counts of the nodes stay even and nothing is copied. A threshold for each shard was rejected on paper: shards cross it at different times, and each would start copies.
A merge may not produce a shard above 1.2 parts, and a split needs 1.5, so the two do not alternate.

## Concurrent splits

Shards, routers, backups, audits and merges all rely on one sequence of slot maps. `SlotMap.IsRetired` assumes that IDs appear in order, an audit derives the merges from a map's version and length, and a restore takes the newest map of its cuts.

| Option | |
|---|---|
| Independent splits, whose maps combine | Not built. Each of those readers would need a new rule |
| **Prepare concurrently, and take effect in order** | Chosen. The state machine and every format but the topology are unchanged |

The order is that of the children's IDs. A leader logs its split once its own shard has the previous map, which only the previous split can have produced, so the topology group is not on that path. In a quiet cluster, two splits took effect 5 ms apart.
What changes is that the topology can be several splits behind. The controller, and the status from which backups take their shards, apply every split up to the last one whose child is reported. [The first version did not](../bugs/splits-behind-a-stalled-one.md).
A controller of cluster version 6 would take them in the wrong order, so all of this needs version 7.

1,300 new simulator seeds had 1,502 splits, of which 436 were planned together with another. One seed failed without any split, in the simulator's own test for injected errors.

## The checkpoints of a saturated shard

A split under load took 13 to 18 s. A checkpoint wrote one step of about 1 ms between two entries of 15 ms, so each of the three took 4 s, and left as many changes as it wrote. Those before a split now get as much time as each entry took,
and the first is not paced. With one saturated shard on a busy machine, the time from the decision to the split fell from 13.8 to 1.4 s, and the parent's pause from 407 to 98 ms, in one run each.
Three alternating pairs then isolated that share, with `peak --stored-scale 0 --scale 0.1 --shards 1 --rate 125000` on 10 cores of a busy machine:

| | From the decision to the split, s | The parent's pause, ms |
|---|---|---|
| Without it | 4.3, 13.6, 12.3 | 320, 303, 342 |
| With it | 1.8, 1.5, 2.0 | 124, 89, 108 |

## Moves

A node with a split in progress neither gives nor takes a shard for the balance. A copy that evens the counts now needs a target with half its cores idle, counting the kernel and steal, over the last half second too. The two copies above had a
target below half by its own use. These two rules were tested only in the planner's tests. [Verdicts on slow nodes](../bugs/busy-nodes-were-avoided.md) were the other harmful move.

## The result

With all of this, and other changes to overloads, the twelve machines committed 592,000 of 600,000 actions/s and answered every call, in one run on hosts with much steal. **The target of no call over 2 s is missed**: the p99 of
the first 8 s was 3 to 10 s, then 0.3 to 1 s, and the longest call took 40 s in retries. One raw round trip had a p99 of 65 ms.

## What stands in the way

- **A split in an overload takes 0.3 to 2 s of the sequence.** Its drain waits for contended transactions on other saturated shards, 150 to 1,100 ms. The previous child needs a follower that has reached the split, and had no leader for up to 0.9 s.
  It then counts as silent, so the next drain is abandoned and repeated a second later. Draining all parents at once should end both. It needs a rule in the state machine and a barrier after the preparation, and would lengthen the pause of a quiet cluster. It was not built.
- **A new shard starts with nothing in memory.** Its first entries took over 100 µs a call in place of 10, for about 150 ms in one trace. Shards with hot books were not measured again.
- At 12,500 actions/s a shard, the slots of a split were unserved for 57 ms after a drain of 12 ms. The longest calls of those seconds took 155 and 97 ms, against 53 to 122 in the others, on a busy machine. So 100 ms is met only without an overload.
- A shard without a majority holds up the splits after it, and a change of the replica count waits for those.
- An upgraded large cluster splits at once. Both halves keep the local history, as hard links, so a later copy of both to another node needs it twice, and their rows are rewritten by compactions. No split checks the free space.
