# Early writes by total wait

## Problem

On a busy node, an answer [lingers](client-protocol.md) for the rest of its batch. That was the largest stage of the median: 4.4 of 14.5 ms on one machine, and an estimated 4 to 6 ms on twelve.
[One early write](aligned-rounds.md#an-early-write-of-responses) came at the same age for every batch, but instances differ by a factor of 270 in their rates. A write for two answers costs as much as one for a hundred.

## Options

A throwaway model drew the answers of 6,000 batches with `peak`'s Zipf rates, 45% of the actions on two shards, rounds of 3 ms, and [the network below](#the-floor-of-twelve-machines). It has no queues, and packets do not delay each other.
Cells are writes for each batch; p50; p99 in ms.

| Policy | 200,000/s | 600,000/s |
|---|---|---|
| No linger | 4.1; 22.5; 62 | 7.9; 22.6; 61 |
| One write, when nine in ten batches would be complete | 1.2; 31.1; 67 | 1.5; 33.2; 64 |
| And an early write at the best fixed age, as before | 1.9; 26.5; 65 | 2.5; 28.0; 63 |
| A write once the answers have together waited 16 ms; 64 ms | 1.9; 24.4; 63 | 2.2; 25.9; 63 |
| **The same, and no later than the second policy** | 2.0; 24.4; 63 | 2.4; 25.9; 62 |

So the same packets save 2 ms of the median. The threshold rises and falls until the node writes nine tenths of its limit of batches. A node whose requests alone took over 44% of that limit made no early write, until [that step was removed](self-imposed-waits.md):
on one machine the model gained 1 ms there for a third more writes, and CPU is what that machine lacks.

## Measured

`peak --nodes 12 --shards 24 --scale 0.25 --rate 100000 --round-trip 3.5ms` with rounds of 3 ms, for 8 s on one 32-core guest that lost 1 to 2 cores to steal, one run each. The second build also has [followers that yield](collections-and-followers.md).

| | Linger of the median; of the slowest 1%, ms | p50; p99, ms | Packets an action | CPU, µs |
|---|---|---|---|---|
| One early write | 4.7; 7.1 | 41.7; 129 | 1.17 | 140 |
| By total wait | 3.7; 5.4 | 42.5; 122 | 1.31 | 140 |

**The linger fell by 1 ms, and the median did not.** Those nodes had few clients, so the threshold was probably at its minimum, and spent more packets than before. The model's case of equal packets was not measured.

On [twelve machines](../measurements/twelve-machines.md) the median's linger was 4.4 ms at 200,000/s and 9.3 ms at 400,000/s, where I had expected 2 to 3. A node there makes no early write above 5,555 batches a second, and has 5,000 while
all twelve share the clients. So two slow nodes that hand theirs over would end the early writes of all others. That is inferred, and the earlier rule had the same step.

## The floor of twelve machines

A forwarded action crosses the network six times on one shard, and nine times on two. Besides, it waits:

| Wait | One shard | Two shards | Mean, ms |
|---|---|---|---|
| For a send phase: at the gateway, and after each execution | 2 | 3 | 1.5 each |
| For a propose phase | 1 | 2 | Up to 1.5 each |
| For the cycles of the SDK and the gateway | 3 | 3 | 0.5 each |
| For its batch | 1 | 1 | 4 to 9, as measured |

The model's crossings are independent, a constant plus a lognormal delay that is fitted to a measured round trip. A sync and an execution take 1 ms each, and nothing lingers. Cells are p50; p99 in ms.

| Raw round trip: p50, p99 | No waits | Rounds of 2 ms | Of 3 ms | 3 ms, and each call, packet and reply between nodes is sent on two paths | Routed clients, 3 ms |
|---|---|---|---|---|---|
| 3.4, 27, as [measured](../measurements/twelve-machines.md) | 16.7; 55 | 21.0; 60 | 23.1; 60 | 20.7; 47 | 16.4; 50 |
| 3.5, 12 | 16.4; 31 | 20.1; 36 | 21.9; 38 | 19.9; 34 | 13.8; 34 |

**With that network's tail, a p99 of 50 ms is out of reach even without any wait**, and a median of 18 ms leaves 1.3 ms for all of them. Both designs that reach the limit in the model multiply the packets, and that network's delay
grows with them: routing [doubled the raw round trip](../measurements/twelve-machines.md#answers). Two paths also gain nothing where the delay is a machine's and not a link's. They were not built. A hedged retry by the client
[was measured and lost](slow-nodes.md#hedged-calls).

Bare acknowledgements of TCP are no large saving either. At 240,000/s on loopback they were 23% of the segments of client connections, and under 1% of those between nodes.
