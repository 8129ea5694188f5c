# Throughput and latency at saturation

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

[The comparison with the first release](one-machine-regression.md) left three faults. At three times its capacity a cluster committed 18% less. Near its capacity it
also committed less. On a busy host it left calls unanswered. One run between machines had a p99 of seconds.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| Each queued request was decoded, charged and stored, although most expire | Arrival and expiry took 12% of a flooded node's CPU | Actions and reads behind a connection's lane wait in batches of 16 KiB, undecoded. Arrival fell from 8.5% to 5.4% of the samples; the first release has 3.8%. |
| The busiest connection bore the whole of a deficit. Sharing gave priority to whoever held less, and every lane had equal turns. | A simulated deficit of 10% for 8 s, with Zipf rates: the longest call took 9.0 s and 25,114 were refused. In arrival order it would wait 0.9 s. | Busy connections count as equal, and a turn covers 50 ms of arrivals: 2.1 s and no refusal. Without the first, 4.9 s; without the second, 5.8 s. |
| A longer round shrank the limit to its minimum, although the cluster had the capacity | A simulated step from 30 to 150 ms at half of the capacity: a p99 of 12.2 s and 269,916 refusals | Three times the delay is allowed up to 1.1 times the rate that was lately carried: 0.29 s and no refusal |
| A saturated node stopped its deltas. Load lengthens the measured round trip, and a node on shared cores never uses 70% of its processors. | Followers' execution took 30% of the CPU instead of 11%. A flood committed 32,800, 41,000 and 49,300/s against the first release's 52,100, 66,100 and 75,500. | A short round trip is remembered, and waiting goroutines count as scarce CPU |
| A look at the queue visits every lane, in every millisecond | 4.8% of a starved node's CPU with 1,000 connections | The interval grows to 8 ms with the lanes. Not timed alone. |

The fourth cause was younger than the others, and is not part of the 18%. That the second explains the unanswered calls is inferred: the busiest bot reaches its bound of
131,072 pending calls after 7 s without service. The run between machines was not repeated.

## What failed

| Variant | Result |
|---|---|
| The carried rate as a mean of the windows without queueing | After a step to 200 ms it settled at 90% of the load, and the queue never drained. It now rises in 16 windows and decays in 256. |
| The rate of starts in the rule for the carried rate | A burst of large reads raised the limit fivefold in one window. The rule now uses the carried rate, and a limited window counts only what has finished. That also lowers the longest wait at the start of a flood from 197 to 129 ms. |
| A linger of 40 ms while requests are queued, as in the first release | No gain: see the table. 15fbbcd has it. |
| I suspected the population of the heap | Without it, neither build changed by more than 7% |
| I suspected that bots with 3 cores were the bottleneck | With 5 cores they used 1.3 to 1.8 |

## Measured

Clusters of three nodes ran side by side on 3 cores each, with `peak-uniform --scale 0.15`, `--memory-limit 1536MiB`, 20 s and no checker. Each cell has three runs, and
the host's speed differed between them. The flood offers 165,000/s with a timeout of 1 s.

| Build | Flood, thousands of commits a second | 60,000/s offered: committed | Its p99, ms |
|---|---|---|---|
| 6646bba | 53.1; 72.4; 59.1 | 59.8; 59.2; 59.6 | 262; 938; 295 |
| a3c38c8 | 33.9; 58.0; 45.7 | 59.9; 53.2; 57.3 | 754; 11,207; 5,702 |
| With the first three changes | 38.5; 63.0; 47.4 | 59.8; 59.4; 59.1 | 274; 602; 897 |
| And a minimum limit of 2 MiB a processor | 37.9; 65.4; 51.7 | 60.0; 59.9; 59.5 | 369; 901; 643 |
| And the linger of 40 ms instead | 36.8; 58.2; 49.6 | 59.9; 59.8; 59.8 | 623; 573; 358 |

With all five changes, and 5 cores for each cluster's bots:

| Build | Flood, thousands of commits a second | p99 in the fifth second after it, ms |
|---|---|---|
| 6646bba | 59.8; 74.2; 81.8 | 37; 31; 20 |
| This design | 39.9; 58.6; 65.4 | 35; 29; 37 |
| A minimum limit of 2 MiB a processor | 35.6; 50.5; 57.8 | 34; 43; 30 |
| A queueing delay of 200 ms | 27.8; 50.5; 50.3 | 127; 40; 34 |

**Near its capacity the cluster is now level with the first release. In a flood it still commits 20% less**, and 33% less in the first run, where it was slow before the flood too.
That run misses the target of 80% of the maximum, and the other two meet it.

The gateway is no longer the difference. In the last run its event loops took 7.0 of 42 CPU seconds, against 7.3 of 41. Executing entries took 15.7 s against 15.3, for a fifth fewer actions.
Checkpoints took 0.7 s against 0.1, and loading evicted accounts 0.3 s against under 0.05. So an action costs the shards more in a flood, and not near capacity. My guess, which
is not tested: sharing serves the light connections first, whose accounts are many and cold, and arrival order mostly serves the busy ones.

## Open problem

Once waits exceed 2.5 s, the slowest 1% of the calls wait until the backlog is gone. See the last row of the table in [contention.md](../design/contention.md#on-a-quiet-host).
