# Sites

## The problem

With nodes 2, 30 and 70 ms from the bots, 8 of 12 leaders were remote, and the p99 was 256 ms. A rack could stand in for a site only with one rack in each, and nothing kept the leaders near the game.

## A penalty, not a constraint

A hard limit of one replica in a site, or two of five, has no answer for two sites, or for a site that is dead. So a placement has a penalty: for each replica above a site's
minority, and less for each of the first two leading sites that it lacks. A repair takes the target with the lowest penalty, a move for balance must not raise it, and a move that lowers it is made
by itself. That one rule spreads over two sites as well as it can, rebuilds a dead site's replicas in the others, and brings them back. The cost is two copies across sites
for an outage above `--dead-node-timeout`. The alternative, to wait with two replicas, would lose the shard with one more disk.

Sites count only once every active node has one. Otherwise the first restart with `--site` would move a replica of every shard to that node.

A leader's replica that moves within the first site keeps leading until its successor has the data. The earlier rule, to pass the leadership to a remaining replica at once, would have put it in another site for the whole copy.

## Measurements

`meridian bench site-loss --scale 0.2 --stored-scale 0`, one run on a busy 32-core machine, with the checker passing. The floor of a two-shard action is two round trips to the second site and
the hops within the first: about 66 ms.

| | p50, ms | p99 of a second, ms | Longest stall, s | Longest wait, s |
|---|---|---|---|---|
| All sites up | 38 | 76 to 79 | | |
| The farthest is killed | 39 to 43 | 77 to 86 | none | 0.24 |
| The leaders' site is paused | 100 to 160 | 260 to 430 | 0.67 | 1.39 |
| The leaders' site is killed | 100 to 160 | 240 to 270 | 0.37 | 0.97 |

The election ignores the order of the sites: in another run, two of 12 shards elected the farthest, and were transferred 2.3 s after the loss, once the new controller had every report. When the first site was healthy
again, the leaders were back within 0.7 s. The bots followed about 6 s later.

That was 1,200 actions/s. With `--rate 20000 --scale 0.3 --duration 40s`, in one run on a machine with a load average near 80, the rate held and the checker passed. The p99 of a second was 106 to 186 ms with all sites up.
The loss of the leaders' site left shards without a leader for at most 0.61 s, and the longest wait was 1.7 s. At 60,000 actions/s that machine committed only 27,000, and calls waited up to 51 s; the checker passed there too.

## 60,000 actions a second

**The shortfall was a lack of CPU, not a window of the ledger.** These are runs of `site-loss --rate 60000 --stored-scale 0` without its faults or the checker, for 8 to 15 s, on a busy 32-core machine.

| | Committed/s | p50, ms | p99, ms |
|---|---|---|---|
| Other processes took most of the CPU | 15,800 | 12,900 | 31,500 |
| They took some | 59,950 | 110 | 373 |
| The run had priority (three runs) | 59,900 in the first | 57 | 128 to 138 |
| And `online_players: 400000`, as in `peak` | 59,980 | 55 | 107 |

The benchmark's delay proxy needs 2.8 cores at that rate, on the bots' CPUs. Each leading node needs 1.6, and each other 0.5. In the starved run the proxy got 0.7 and the busiest node 0.6.
A leading node then counted as slow, and its leaders went to the next site, which added round trips. With CPU, a sampled call waited 0 ms for admission and 2 to 3 ms for the proposer, also in the slowest 1%.

**The target of a p99 of 90 ms is met at 1,200 actions/s, and missed at 60,000.** A commit takes 40 ms there: 33.5 for replication through the proxy, 2 for the leader's sync, 3 for its round and 1.5 to execute. With 5.5 ms
to and from the bot, the median action on two shards takes 89 ms, against a floor of 66. The slowest 1% wait for a third round behind a reservation. The workload's 40,000 players make that
ten times as likely as in `peak`, since `--rate` does not add players.

On a quiet machine, one run of 60 s with the faults had a p50 of 49 ms, and a p99 of 116 to 121 ms in each healthy second. The losses left shards without a leader for 0, 0.58 and 0.38 s, so **the stall is within 2 s**.
The longest waits were 0.53, 2.38 and 1.62 s.

One wrong guess: a late answer lingers for a sixth of its age, which takes distance for overload, and that stage had 7.5 ms. Without the part that the base latency explains, it had 4.4 and 5.4 ms, but the p50 and the p99
did not move in two pairs of runs. The last answer of a batch is written at once, so the slow ones seldom linger. The change was not kept.

### With the faults, on reserved cores

The shortfall was repeated by taking cores away, with the faults this time. These are single runs of `site-loss --rate 60000 --stored-scale 0` with 98d9846c, without the checker. The six nodes, the bots and the proxy share the cores, and nothing else ran there.

| Cores | Duration, s | Committed/s | p50, ms | Longest wait at each of the three losses, s |
|---|---|---|---|---|
| 10 | 40 | 59,991 | 103; 62 to 70 with all sites up | 0.6, 2.9, 2.6 |
| 4 | 20 | 34,637 | 6,128 | 2.6, 31.9, 31.9 |

On 10 cores, with the leaders in the middle site and a commit round trip of 60 ms, the backlog of a loss drained at 82,000 actions/s. So no window limits the ledger to 60,000 even there. The median sample waited 0.2 ms for admission, and 6 ms for its proposers.
The nodes need 74 µs an action and the bots 13, which with the proxy's 2.8 cores is 8 cores. Nothing was changed.
