# A latency that the load does not cause

## Problem

On a quiet machine at 240,000 actions/s, the slowest calls of one run waited 1.2 s for admission and then took 0.1 s. That run had no trace of the limit.

A throwaway build logged each window of [the limit](admission.md). Pauses of one node for 150 ms, or of all for 300 ms, drained at the full capacity. **A slower disk gave the same signature**: at 80,000/s on 7 cores, with 40 ms added to each sync, the slowest 1% waited 1.4 s for admission.
The latency was 110 ms whatever the load, against a target of 89. So the limit fell in each window, commits fell from 80,000 to 55,000/s, and the nodes used 3.7 cores instead of 4.6.
The base latency would have followed only at the minimum limit, and after 48 more windows.

## Options

| Option | Verdict |
|---|---|
| Probe with a higher limit, and see whether the rate follows | Not built. Each of many gateways gains from the others, so saturation looks like idleness |
| Lower the limit only while the node's processors are busy | Not built. On shared cores, a saturated node uses 77% of its `GOMAXPROCS` and a waiting one 55 to 60% |
| A floor: the rate of recent windows without a wait, times the present latency. That rate decays by 1% in each limited window | The start of an overload counted as sustained, and the simulated cluster's queue reached 267 ms |
| The same, with only windows of low latency | It covered 1.5 s. After 3 s of a latency near 100 ms the floor had decayed, and calls waited 1.9 s again |
| **The rate falls only while the latency is near its cap, by an eighth in each window** | Chosen |
| It falls in proportion to the excess over that threshold ("Lower the sustained rate by how far the latency exceeds its cap", removed in the next commit) | No gain on seven cores with 70 ms more for each sync: worst seconds of 823 and, in a disturbed run, 4,554 ms, against 679 and 823. Not run at full size |

The chosen one tells the two causes apart by their response. If the cluster has lost capacity, the floor drives the latency to the cap within a few windows. If it has not, the latency stays where it is.
The floor is off while the node starts a quarter more than the sustained rate.

## Measurements

`peak --stored-scale 0` with `slow_disk` on all three nodes for 1.5 s, twice, and no checker. The cells are the worst p99 of a second, in ms.

| Machine and rate | Fault | Before | After |
|---|---|---|---|
| Quiet, 32 cores, 240,000/s; three alternating pairs | 40 ms more for each sync | 6,258; 1,605; 1,400 | 321; 321; 323 |
| | 60 ms more | 11,075; 1,810; 2,064 | 1,720; 1,728; 1,736 |
| | Then 60% of the CPU for 3 s, which is a real loss of capacity | 11,534; 5,242; 4,980 | 2,375; 3,276; 4,620 |
| Seven cores of a busy one, 80,000/s; two pairs | 40 ms more | 868; 847 | 264; 303 |
| | 60 ms more | 1,417; 1,359 | 622; 585 |

The first run before the change had the most steal, moved leaders, and never recovered. The later build also had [these](saturated-leader.md) [changes](backlog-and-refusals.md). An action cost 77.0 to 77.5 µs, against 78.4 and 78.5 in the two other runs before.
**At full size, 60 ms gains little**, probably because that latency is at the threshold of saturation.

In the simulation, a step from 5 to 150 ms for 10 s now holds back no call.

## Cost, and what stands in the way

- For a second or two after a real loss of capacity, the cluster holds several times the allowed queue.
- **A latency above 160 to 200 ms still counts as saturation**, and the rate that it takes away returns only with a quiet window. Two runs on a busy machine met unplanned seconds at 100 to 200 ms with idle cores. Calls waited 3.5 s in one, which had the decaying floor, and 13 s in the other,
  which also had a CPU quota. The earlier build met no such seconds there, and neither did the quiet machine.
- A node has no sustained rate before its first quiet windows under load.
- The floor removes only the wait in the gateway. The disk's own delay remains.
