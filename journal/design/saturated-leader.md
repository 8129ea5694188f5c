# The order of a backlog at a leader, and after a split

## Problem

In a step to 600,000 actions/s on twelve machines with twelve shards, the slowest 1% of the calls took 56 s, all in retries. After the load had ended, the backlog drained at 200,000/s, and at last at 10,000/s.
The leader of that last shard, which had just been split twice, used four cores for it.

A throwaway build made the leaders of some shards sleep in proportion to each entry, with no splits. With one such shard at half of its demand, the leader refused 50,000 attempts a second and served 2,500 too few.
Each attempt had the same chance, so **the refused calls waited until the overload ended**. The other shards' calls were not held back.

## Order

| Option | Verdict |
|---|---|
| A queue of seconds on the leader | Not built. Other credentials would wait behind it, and its overflow would have no order again |
| A retry delay that is the call's turn | Not built. After a split, calls would sleep while the capacity is there |
| A table of the calls that were refused | Not built. It needs megabytes for each saturated shard, and a change of leader loses it |
| All of the capacity by the age of the request ID | A flood's backlog then starves new calls: 2 of 6,397 admitted calls were young |
| **Half of it by that age** | Chosen. It changes no frame and no SDK, and the queue stays as short as it was |

The least age that passes is the mean age of the admitted calls, times the part that they get over one half. A call without a usable time, such as a logged read, counts as average. A client whose clock is behind gains that much priority within the half.

| Case | Longest wait before, s | After |
|---|---|---|
| `TestSaturatedLeaderAdmitsTheOldestCalls`: 20% above the capacity for 30 s. Arrival order gives 5 | 23.4 | 6.8 |
| `peak --scale 0.3 --rate 60000`, three of twelve leaders slowed for 16 s; two alternating pairs | 14.0; 14.8 | 10.2; 8.8 |
| The same: worst p99 of a second | 8.5; 9.4 | 6.9; 5.4 |
| The same: p99 of the run | 3.6; 4.4 | 4.5; 3.6 |

The real runs gain less, probably because their deficit is larger and their clients run out of retry tokens. More calls wait a little, which is the price of any order.

## Searches for old request IDs

A split's new shard opened without [the filter of recent request IDs](lasting-overload.md#old-request-ids), so each call of its parent's backlog needed a search of the history. That search came **before** the leader's queue was checked, and so at each refused attempt.
With the filter held at its smallest size, one search for each call lowered a shard from about 115,000 to 75,000 actions/s. That this caused the 10,000/s above is inferred from the splits and the CPU time, since no counter was recorded.

- The new shard now takes a copy of its parent's filter, of at most 8 MiB, if its history has the same state.
- The queue judges a call before its search. Afterwards it may be twice as long.

Tests count the searches of both. On real processes, a split in the middle of a backlog then caused none, and the checker passed a run with four splits and a killed node under a backlog. Neither change was timed against the earlier build with such a split.
A merge, a restart and a snapshot still start without the filter.
