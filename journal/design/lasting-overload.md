# An overload that lasts

## Problem

Twelve machines that were offered 1,100,000 actions/s committed 890,000 for four seconds, then fell to 550,000, and drained their backlog at 170,000 to 430,000/s. An action cost 92 µs instead of 70.
The report counted 1.18 million unanswered actions. None had an error code or an unknown outcome: the busiest bots had reached their bound of 131,072 pending calls, and never sent them.

Six nodes with two cores each showed the same decay. **The 32-core guest had a load average of 70 to 180 from other work, and a cluster's capacity varied by a third within a run.** So shares of profiles and
clusters side by side compare, and consecutive runs hardly do. Each figure is one run.

## Where the time went

`peak --scale 0.3` with 330,000/s offered for 14 s, at a capacity of about 200,000. The shares are of the nodes' profiles, over 25 s of the overload and the drain.

| Work | Before | With all changes |
|---|---|---|
| Executing entries, with the check of request IDs on the apply queue | 49% | 52% |
| Queries, screening and that check. Ordinary queries are about 2% | 12.0% | 5.8% |
| Receiving, queueing and refusing requests | 8.6% | 10.7% |
| Faulting in the pages of a growing heap | 6.4% | 8.1% |
| Thousands of commits a second, in seconds 19 to 22 and 31 to 34 | 145; 91 | 161; 144 |

I had expected refusals to be the cost. At three times the capacity, receiving them took 5% of a node.

## Old request IDs

The filters of recent request IDs covered about 120,000 actions of a shard, which is 7 s at 18,000/s. An older action took a query that searched the history, so **the older the backlog, the slower the shard**.

| Option | Verdict |
|---|---|
| Always 16 times as many generations | Not built. 8 MiB for each replica, also of an idle shard |
| A second, large filter | Not built. One more cache miss for every action |
| **Keep a generation more whenever over 1/128 of the keys are older than half of the generations** | Chosen. It costs nothing without a backlog, and covers 2 million actions |

In a test whose backlog ages to 30 s, 1.7% of the delayed keys need a search, as false positives. A key that is older than the 128 generations still takes the query.

## A refused call keeps its order

[A call that the node's queue refused](oldest-first.md#real-processes) competed with new ones at each attempt. In package `overload`, with Zipf rates and a deficit for 24 s, the cells are the longest wait in s:

| Variant | Deficit of 10% | Of 25% | Three times the capacity: part of it that commits | Twenty connections flood: p99 of the others' wait, ms |
|---|---|---|---|---|
| Before | 18.9 | 42.9 | 100% | 73 |
| The SDK spends its retry tokens on the oldest calls. Not kept | 17.8 | 37.5 | | |
| A refused call of 1.5 s joins the backlog, as a deferred request | 11.8 | 20.3 | | 644 |
| And the node shares deferred requests like ordinary ones | 11.8 | 21.2 | 90% | 477 |
| And counts them in the half for the oldest requests | 9.8 | 19.1 | 91% | 78 |
| **And starts no request that would time out** | 9.8 | 19.1 | 100% | 78 |

Letting a deferred turn exceed the limit by its quantum gave the others 118 ms. Capping deferred requests at the half for the oldest gave 73 ms, but an outage's longest wait rose from 15 to 23 s.
Only a refusal with a retry delay of 500 ms starts a backlog, so refused imports do not come under the limit of players' calls.

**The price is the median.** Two clusters of three nodes ran side by side on six cores each, with 130,000/s offered for 16 s and then 65,000/s. They differed only in the SDK's rule:

| | Committed/s | Median, s | Mean of the slowest 1% that were answered, s | Actions that full bots did not send | Bots' CPU, µs an action |
|---|---|---|---|---|---|
| Without | 87,700 | 0.7 | 29.8 | 42,481 | 19 |
| With | 83,300 | 4.1 | 23.4 | 10,421 | 29 |

The cluster with the rule was a quarter slower in its first seconds, before the rule applied. We chose the order, because a call that waits until its timeout has an unknown outcome.
The search for the next retry took 15% of the bots' CPU. With adjacent times, a removal and an insertion take 0.8 µs instead of 1.4. The table includes that.

## Three times the capacity

| Cluster | `overload`, committed/s | Maximum | Uncommitted actions without code 201 |
|---|---|---|---|
| Three nodes on four cores; the checker passes | 63,400 | 60,300 in the same seconds, on four other cores that were offered 75,000/s | 68 of 1,564,386, with code 203 |
| Six nodes on twelve cores, before the change of the filters | 186,800 | About 200,000, in another run | 48,022 of 6,807,945. The bots' cores were saturated, and two nodes were named slow |
| Three nodes on six cores of a quiet machine, at three times 85,000/s, before the changes of this entry; the checker passes | 109,500 | 117,000 of 120,000 offered, and up to 126,000 in single seconds | 310 of 2,120,514 |

The throughput is 93% of the highest mean in the last two rows, against a target of 90%. Not every call gets code 201: probably a few that start in time still outlast their timeout of 1 s.

## What stands in the way

- **`quorum-loss` misses its 3 s.** All calls were normal after 4.6 and 5.6 s, and the backlog drained at up to 204,000 and 164,000/s. The limit is one node: the survivor led all six shards that had lost their majority,
  and used 3.4 of its 4 processors. The two restarted nodes used 1.8 each, because they apply at most two followers at a time, and they get no leader until they have caught up.
  Letting a node without leaders replay on all its processors was not tried. Nodes that share a machine would take those from the leaders.
- **One saturated leader still refuses without an order.** Its refusals have a delay of 50 ms, and a gateway's limit disregards a slow minority of shards. At 800,000/s on twelve machines, such calls were retried for 6 to 10 s.
- **A queue grows the heap**, and the new pages cost 6 to 8% of the CPU just when it is scarce.
- In most runs the throughput fell by a quarter or more for some seconds, 12 to 20 s after the start. The profiles show no checkpoint or collection of that size. The cause is not known.
