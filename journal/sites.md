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
Whether its load or the benchmark's delay proxy was the limit is not known.
