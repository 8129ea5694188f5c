# Busy processors and the stall after a cut

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

In run A of [the final check](../measurements/final-check.md), the cluster committed about 40,000 of 60,000 actions/s for 5 s after a rack had stopped receiving. **The stall was not reproduced, and its cause is not proved.** The logs show:

- No detour started in those seconds, and every shard had a leader 0.6 s after the cut.
- The four remaining machines were slow, in the second cluster too. A transfer of leadership took 140 to 240 ms instead of about 20.
- One transfer needed 320 ms to reach its target and failed, which left that shard without a leader for 0.5 s more.
- The 12.6 s are the backlog. New calls were fast again 6 s after the cut, and the old ones were served from 9 to 13 s after it.

Run A has no samples of the processors, so steal time is not excluded. Run Q repeated the fault without a stall.

## The defect that the search found

A node [reduces its processors](fixed-cost.md) to follow its load, and [sends deltas](../measurements/delta-bandwidth.md) on a slow network only if CPU is scarce. It counted as scarce when goroutines waited for one of the
*active* processors in 70% of the samples. Only CPU time activated more processors, and a process that loses CPU to the host or to other processes does not reach that threshold.

In a local run with a round trip of 4 ms, nodes used one core, had 3 of 8 processors active, and were busy in about 60% of the samples. All six began to send deltas, which triple the bytes to
the followers, and most of them went on until their load ended. With 4 active processors they were busy in about 30% of the samples.

## Choice

| Option | Verdict |
|---|---|
| Compare the run queue with all processors | Not built. It ends the deltas, but goroutines still wait beside inactive processors |
| **A saturated node first activates all processors, and then measures again** | Chosen. It needs no new constant. A node keeps all of them while CPU is scarce, and logs each change of that state |

`TestBusyNodeActivatesItsProcessorsBeforeItSendsDeltas` and `TestNodeThatLosesCPUKeepsAllProcessors` fail without the change.

## Measurements

`peak --stored-scale 0 --round-trip 4ms --with-notifications` on 6 nodes with `GOMAXPROCS=8`, for 45 s with an inbound cut of one rack for 10 s. Each pair ran once, side by side, on a shared machine whose load average reached 137.
The earlier build also printed each sample. Each cell is before; after.

| Actions/s | Cores of the nodes | Nodes that sent deltas | CPU an action, µs | p99, s | Longest wait around the cut, s |
|---|---|---|---|---|---|
| 9,000 | 24, shared by both clusters | 6; 0 | 445; 467 | 0.31; 0.22 | 1.04; 1.08 |
| 18,000, overloaded before the cut | 12 | 6; at most 2 | 222; 205 | 19.5; 12.8 | 21.4; 19.0 |
| 36,000, likewise | 12 | 6; at most 4 | 186; 211 | 49; 44 | 48; 45 |

They show that the needless deltas have ended, and not that the waits are shorter. The waits of 2.4 s after the repair and of 3.5 s under 20% loss affected under 1% of the calls, and were not traced.
