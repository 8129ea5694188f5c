# The oldest request first, or a refusal at once

## Problem

Three machines that were offered 280,000 actions/s committed 206,000 and left 112,005 calls unanswered. On one quiet machine, a deficit of 3% for a few seconds at 240,000/s
gave a median of 32 ms and a p99 of 4.7 s. [Admission](admission.md) starts the requests of whoever holds the least, which isolates a flood. But instances differ by a factor of
270 in their rates, so the busiest bore the whole of any deficit, waited 2.5 s, were refused, and retried behind a token budget.

In a lasting overload, every request was also copied into the queue and kept until it expired, although two thirds of them had no chance.

## Options

| Option | Verdict |
|---|---|
| Strict arrival order | Not built. One flooding connection would make every player wait for 2.5 s. |
| Busy connections count as equal, and a turn covers 50 ms of arrivals (8eb307d, [saturation.md](../measurements/saturation.md)) | Not ported. Its longest wait in the first row below was 2.1 s, and light connections still leave the whole deficit to the busy ones, which carry about a third of `peak`. |
| **Half of a credential's cost in flight goes to its oldest requests, and the rest is shared as before** | Chosen. Light connections keep half of the capacity in any flood, and no wait exceeds about twice that of arrival order. |
| Queue requests undecoded, in batches (8eb307d) | Not ported. It makes cheaper what a refusal at once avoids. |
| Refuse while the oldest request has waited too long | Not built. The queue would admit three times its capacity, then nothing, in turn. |
| **Refuse if the credential's queue, at its measured rate, takes over three quarters of the allowed wait** | Chosen |

The price: a connection that floods gets up to a sixth of the limit for its age, and many such connections half. Players of the same credential who need more than the rest now share the deficit.

## Simulated

Package `overload`, with two gateways.

| Case | Before | After |
|---|---|---|
| A deficit of 10% for 8 s, with an eighth of the load on two connections: longest wait of those; of the others, s. Arrival order gives 0.9. | 8.6; 0.2 | 1.1; 1.0 |
| A deficit of 25% for 2 s with Zipf rates: longest wait of the busiest; of the least delayed, s. Arrival order gives 0.67. | 2.2; 0.55 | 0.73; 0.69 |
| Three times the capacity: calls a second of the two busiest connections, whose even share is 1,240 | 62 | 773 |
| The same: requests that expired in the queue in 5 s | 374,735 | 25,127 |
| Twenty connections flood the players' credential: p99 of the players' wait, ms | 46 | 73 |

What failed on the way, mostly in that last case:

| Variant | Result | Change |
|---|---|---|
| The half for age came on top of what old requests got by sharing | Players waited 1.3 s | It counts every request that has waited half as long as the oldest: 0.4 s |
| Any request that had to queue was refused while the credential's queue was long | 19,364 refusals of players, who would have waited for 50 ms | Its own lane must be slow: none, and 49 ms |
| Only a lane that is slow now counts | At three times the capacity, light connections emptied their lanes and were never refused, so the busiest got 130 calls a second | A lane's last wait counts for a while: 419. The variant of the first row gave them 1,374. |
| Half as long as the oldest counts as old | 419 calls a second, and 49 ms for the players | Three quarters: 773 and 73 ms. Seven eighths gave 993 and 178 ms. |

## Real processes

`overload --scale 0.25 --rate 85000 --duration 30s`, without the checker, on 6 cores of an idle guest. Those cores had committed 85,000/s of `peak` with a worst window of 67 ms, and 70,000/s with 54 ms. Offered 255,000/s for 15 s,
they committed about 90,000/s, which I derived from the run's total. The p99 was 30 ms in the first whole second afterwards. In a checked run at 105,000/s on 4 busy cores, 69,708/s committed. Of the 287,843 other actions,
all but 26 ended with code 201, and those with code 203.

**A refused call still loses its place.** With `peak`'s timeout of 60 s, a deficit that lasts beyond the wait of 2.5 s sends calls back to their clients, and the unlucky ones are refused again. With 300,000/s offered and 222,000/s committed
for 24 s, the slowest 1% took 26 s, and the bots counted 133,427 calls as unanswered. The busiest bots probably reached their bound on pending calls. That run had the share of one half in the last row above. In the simulation, a deficit of 25% for 24 s
leaves the busiest connections 13.5 s of their calls behind and the lightest 1.3 s, where arrival order would leave each 6 s. The longest wait is 27 s instead of 8.

A longer wait in the node is no remedy, because a credential's share of the queue's memory holds about 150,000 requests. A retry would have to carry its age, and the node refuse the youngest. That was not built: every call
would then need two attempts, and in a lasting overload all would be served just before their timeouts.

## The backlog of an outage

The order of [outage-backlog.md](outage-backlog.md), measured again in the simulation. Each row adds one rule, and the cells are the longest wait in s.

| Rule | 5.6 s without a quorum after a start, at 80% of the capacity | 10 s at 40%, with Zipf rates |
|---|---|---|
| Before, with the rules above | 28.0 | 17.1 |
| In a node's first minute, deferred requests share the ordinary limit | 15.0 | 17.1 |
| The SDK sends the oldest first | 12.2 | 15.2 |
| Calls that are refused while a backlog lasts join it | 10.1 | 15.2 |
| A turn of deferred requests lasts for all that wait | 10.3 | 14.1 |

All four are kept. The reserved tokens of 8eb307d are not needed, because the SDK now knows which slots are failing. Its rule for saturated shards, by the age of the request ID, was not ported: real runs never confirmed it.

## A share for the backlog

After a node's first minute, the backlog got only the spare capacity. Served by age, its longest wait is then the outage times the offered rate over that spare capacity, which has no bound near full load.
Deferred requests now start under the ordinary limit whenever they have had less than three eighths of the started cost. Simulated, after 5.6 s without a quorum; each cell has the longest wait, and the p99 of the new calls that needed one attempt, in s:

| Load | Spare capacity only | **Three eighths** | Always the ordinary limit, as in the first minute |
|---|---|---|---|
| 60% | 9.4; 0.08 | 9.7; 0.09 | 7.5; 1.3 |
| 70% | 13.6; 0.09 | 12.6; 1.3 | 8.8; 2.1 |
| 80% | 22.7; 0.09 | 15.0; 2.5 | 10.3; 2.6 |
| 90%, where the backlog outlasts the 22 s of the run | 26.5; 0.09 | 18.3; 2.6 | 13.9; 2.8 |

The waiting is only moved: above about 62% of the capacity, new calls now wait up to 2.5 s so that old ones do not reach their timeouts. A share of one half would bind at half load, where the spare capacity is enough
and new calls should stay fast. It was not run.

Two later runs on real processes, one each, on a guest with some steal:

| Workload | Result |
|---|---|
| `quorum-loss --duration 40s`, without the checker | The backlog ended 3.8 s after the return, at up to 209,000/s, and all calls were normal after 4.6 s. **The target of 3 s is still missed.** The limit is the capacity, which no order changes. |
| `overload --scale 0.15 --rate 60000 --duration 14s` on 4 cores; the checker passes | 47,800/s committed of 180,000. Of the 903,945 other actions, all but 3,192 ended with code 201. The maximum of those cores was not measured. |
