# The waits that the ledger imposes on itself

**Problem.** On one machine at 240,000 actions/s, the linger of answers was a third of the median. On twelve machines at 60,000/s, a call took three to four times its round trips.
A call waits for three timers: the linger, the cycles of the event loops, and the [rounds](aligned-rounds.md). Each saves packets or wakeups.

## Method

A throwaway build of 98d9846c changed its settings every 2 s by the clock, on nodes and bots alike, so that all share one run's noise. A cell is the median of the second seconds of 3 to 8 such periods.
All runs are `peak --skip-verification`.

## One machine

Three nodes with their data in memory, beside other work on the remaining cores. Cells are p50 in ms; the nodes' CPU in µs an action.

| Setting | 10 cores, `--scale 0.33`, 20,000/s | The same, 75,000/s | 20 cores, `--scale 0.62`, 150,000/s |
|---|---|---|---|
| Unchanged | 11.4; 110 | 16.4; 64.4 | 10; 69.7 |
| **Early writes at any rate of batches (kept, 624d8df1)** | 11.8; 105 | 13.4; 66.2 | 8; 69.2 |
| A fixed threshold of 64 ms; of 16 ms | | 14.4; 67.2, and 13.3; 68.2 | |
| No linger | | 11.5; 68.3 | |
| The gateway's loops wake for every message (bc1a0cc6) | 10.2; 128 | 14.5; 63.7 | 9; 72.1 |
| They poll every 0.3 ms instead of 1 | | 15.4; 66.6 | |
| Waking, and early writes | 10.3; 123 | | 7; 73.2 |
| Waking, and no linger | 9.2; 121 | | 6.5; 76.8 |

The last column has only the first three periods of each setting, and two in its last row: after them all settings had medians of 12 to 412 ms, for a cause that I did not find. Equal periods differ by up to 10% in CPU.

**Early writes had a step.** They ended when the requests alone took 44% of the node's limit of batches, which one machine always exceeds, and twelve do as soon as two slow nodes hand their clients over.
[A model](early-writes.md) had promised only 1 ms there, for a third more writes. But the threshold already rises until the writes fit the limit, and a high one gives further writes only to the large batches, which hold most of the actions.
Without the step the median falls by 2 to 3 ms for 0 to 2 µs, and the code is shorter.

Waking for every message and no linger gain another 1 to 2 ms each, and together cost a tenth more CPU. The CPU of an action is a target that is missed, and the median is none, so both timers stay.

## Twelve machines

The [full world](../measurements/limits-on-twelve-machines.md) at 60,000/s with 12 shards, in one run of 100 s. The raw round trip was 3.4 ms, with a p99 of 23. The stages are means of the fastest nine tenths, in ms.

| Setting | p50 | p99 | Own waits: proposers and linger | Client's two crossings | Forwarding and result | Replication |
|---|---|---|---|---|---|---|
| Unchanged: clients mostly forward | 18.8 | 43 | 3.6 | 4.3 | 4.9 | 3.7 |
| Always forwarded | 20.2 | 46 | 4.0 | 4.8 | 5.4 | 3.6 |
| That, without linger | 21.0 | 66 | 2.4 | 5.3 | 6.0 | 3.9 |
| That, with rounds of 1 ms instead of 3, and waking loops | 20.7 | 49 | 0.9 | 5.1 | 5.7 | 5.3 |
| Routed, with waking loops on both sides | 17.7 | 51 | 2.1 | 6.4 | 1.7 | 4.7 |
| Routed, without a send phase | 18.8 | 55 | 2.7 | 7.5 | 1.3 | 5.1 |
| Routed, with rounds of 1 ms | 18.8 | 62 | 1.5 | 7.0 | 1.6 | 5.7 |
| Routed, without rounds | 20.7 | 55 | 1.0 | 8.0 | 2.2 | 7.0 |
| Routed, without any timer | 19.8 | 60 | 0.4 | 7.9 | 1.9 | 6.4 |

**With no wait of its own left, the ledger is slower than with all of them.** Each millisecond that a timer gives up comes back in the crossings, because this network's delay grows with its packets.
I had expected that routing with short rounds would reach 12 ms, and that the clients' switching between routing and forwarding was harmful. It has the best p99 of the table.

So what remains is to send fewer packets at the same waits. [Crossed dials](../bugs/crossed-dials-kept-two-connections.md) were such a waste.
Sending each whole batch to the leader of its first call would save two crossings for about 45% of the actions, or 2 ms of the mean, at no more requests. That is an estimate. It changes a rule of three SDKs, and was not built.
