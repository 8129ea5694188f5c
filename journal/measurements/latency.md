# Latency at 60,000 actions/s on 8 cores

## Problem

`peak` must have a p99 of at most 15 ms in every 10 s window with the ledger on 8 cores. On a steady host it had 20 to 23 ms, with the
cores 72% busy. The median was 9 ms on 24 cores too, so the guess was that deliberate waits cause most of it.

**That guess was mostly wrong, and the target was not reached.** A shorter wait means more wakeups and writes, and on busy cores those
cost as much time as the wait did. The spikes come from the collector.

## Method

`peak --stored-scale 0` with the ledger on 8 cores and the bots on 8, on a crowded guest where the p99 of one configuration drifts
between 15 and 30 ms. A temporary build switched each variant on or off at random every 200 ms, in all processes by the wall clock.
A robust regression of the differences between neighboring periods gave each variant's own effect. Its standard error is about 2 to 3% for p99
and under 1% for CPU, so most of the cells below are noise.

| Run | Actions/s | Seconds | Cores busy | Trade p50, ms |
|---|---|---|---|---|
| A | 42,000 | 35 | 83% | 16 |
| B | 60,000 | 50 | 87% | 35 |
| C | 36,000 | 60 | 78% | 18 |
| D | 36,000 | 60 | 61% | 15 |
| E | 30,000 | 70 | 68% | 13 |
| F | 60,000 | 40 | 76% | 15 |
| G | 70,000 from 750 instances | 30 | 84% | 27 |

In A and B followers still ran at idle priority. In B one node also recorded an execution trace.

## The latency of a trade

From run F, in ms.

| Stage | Times in a trade | Mean | p99 |
|---|---|---|---|
| The bot sends after its tick | 1 | 0.28 | 0.7 |
| Wait for the gateway's loop (half a cycle; p99 of a whole one) | 2 | 0.65 | 3.1 |
| An entry's first packet waits for the round | 3 | 1.18 | 4.6 |
| From the proposal to the start of execution | 3 | 2.20 | 7.6 |
| of that, a write to the log, with the wait for the previous one | | 1.04 | 5.2 |
| of that write, the system call | | 0.52 | 3.4 |
| of that, the apply queue | | 0.27 | 1.6 |
| Execution of the entry | 3 | 0.17 | 0.9 |
| Wait for the SDK's loop (half a cycle; p99 of a whole one) | 1 | 0.48 | 1.3 |
| The remainder: up to four hops between nodes, conflicts and the linger | | 4.6 | |
| Total | | 17.3 | 52 |

## Spikes

Each node collects every 13 to 23 s, for 200 to 400 ms. In those periods the trades' p99 is 1.3 to 2.3 times that of their neighbors. With
three nodes they cover several percent of a window, so they decide its p99. Marking is only 1.1% of the CPU, three quarters of it in dedicated workers.
At idle priority one delta then took up to 106 ms, and a leader's entry 85 ms at the same time.

Deltas cause no visible pattern: the p90 is equal at all phases of their 100 ms period, and one takes 1.7 ms to apply. Checkpoints and history
flushes were not examined, and some spikes had no collection.

## Attempts

| Variant | Runs | Trade p99, % | CPU, % |
|---|---|---|---|
| **Linger for three quarters of the estimate, and not at all when late** | D, E | -5, -9 | +1.3, +0.2 |
| **Half the interval between rounds** | A, B, C, E | 0, +3, -2, -6 | +1.1, +0.7, +1.5, +3.4 |
| 1.5 times the interval | D | +3 | -3.2 |
| Linger for at most 9 ms while the estimate is below 16 ms | B, C | -2, +1 | -0.5, +0.5 |
| Gateway cycle of 0.5 ms | A, B, C, E | -2, +4, -1, 0 | 0, +0.8, +0.9, +0.4 |
| Gateway cycle of 2 ms | D | +7 | -1.4 |
| A cycle writes before it reads | B, C | -4, +3 | -0.9, +0.1 |
| Calls do not wait for a Raft frame | A | +6 | +2.5 |
| They wait at most 0.3 ms; 3 ms | C; D | +6; +2 | +4.3; -1.0 |
| They wait on quiet connections too | D | +2 | +0.1 |
| Timer slack of 20 µs | A, C | +2, +3 | +1.1, +1.8 |
| Timer slack of 150 µs; 1.5 ms | E; D | +2; +9 | +3.9; -5.1 |
| A timerfd wakes the scheduler every 250 µs | A | +7 | +3.0 |
| A timerfd for each round | B, C, E | +1, -1, -4 | +0.4, -0.1, +1.2 |
| A timerfd for each gateway cycle | B, C | +11, -1 | +1.3, +1.2 |
| A timerfd for each SDK cycle | B, C, E | +7, -1, +3 | -0.3, -0.3, +0.5 |
| Followers at normal priority | A, B | +1, 0 | -3.5, -2.1 |
| Followers hold entries 15 ms longer | C | +3 | +0.7 |
| `GOMAXPROCS` of 12; 5, instead of 7 | A; B | +2; -3 | +0.4; -1.2 |
| `GOMAXPROCS` of 6; 3, instead of 4 | C; D | 0; 0 | +2.0; -3.1 |
| Kernel time slices of 200 µs | A | +3 | +0.5 |
| `SCHED_BATCH` | D | +4 | -0.7 |
| Each node on three or four of the cores | D | +2 | -3.4 |

The runtime's periodic collection uses no idle processors, so I tried to start every collection that way, by shortening `runtime.forcegcperiod`.
The linker rejects the reference, and it was never measured.

## Decision

The first two rows are kept, each only where the node seems to have idle CPU. The shorter linger applies while the estimate is below 20 ms.
Rounds are 0.75 ms closer, down to 0.5 ms, which halves a short interval and barely changes a long one.

Together, in that form, they gain less than their rows suggest. In F the trades' p99 fell 3%, which is within the noise, for 2.2% more CPU. The unpaired
medians of its periods were even 25.4 ms without them and 26.4 ms with them. In G, near saturation, p99 fell 7% and CPU rose 0.2%. They were not timed on
the steady host or in a large cluster before this entry.

## With a slow disk, and without one

With the data in shared memory, the default world on 8 cores had a p99 of 10 to 12 ms in its best seconds, and 25 to 40 ms in most, while other jobs used the guest's
other cores. So at 80% utilization the neighbors alone decide the target, even without a disk.

The same setup then got an injected delay of 1.2 ms for each write to the log, at half scale, 90,000/s and 12 cores, of which 38 to 49% were idle. A second run also stalled
all writes for 30 ms of every 100. Its p99 was about 48 ms, so a stall is not amplified while CPU is idle. Each cell has both runs.

| Variant | Mean latency of a trade, % | CPU, % |
|---|---|---|
| 12 entries and 2,048 calls in flight, instead of 3 and 512 | 0, -2 | +2, -3 |
| Rounds at most 2 ms apart, instead of 5 | -8, -10 | +3, +7 |
| A busy connection does not pause | -10, -9 | +7, +6 |

None was kept. The last two buy latency with CPU, and every missed target is short of CPU. They would suit a node that measures its machine's idle time.

## Not built

- Fewer and shorter collections: reuse the memory of Raft frames and entries, and keep fewer pointers in the heap.
- Two writes to the log in flight. Half of a write's latency is outside its system call.
