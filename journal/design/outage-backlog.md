# The longest wait after an outage

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it. [Most of its order](oldest-first.md#the-backlog-of-an-outage) is on main now.

## Problem

In run B of [the final check](../measurements/final-check.md), a power loss of 5.6 s caused waits of 33 s, against a target of the outage plus 10 s. The calls of its first second finished with the last of the backlog. The causes:

- The SDK sent its backlog in the order of the backoffs.
- A gateway gave each connection the same turn, so a large client's oldest calls waited until the small clients had finished.
- Deferred requests got only spare capacity, and the replay left little. One follower needed 19 s for it.

If the oldest call is always served first, the longest wait is the outage plus the time until the cluster commits at the offered rate again.

## Choice

| Option | Verdict |
|---|---|
| Send strictly by age | Not built. Old calls for a shard that stays down would take every token |
| Send in passes by age, which restart after a few answers (`2cf416d`) | Removed. Traces showed old calls that failed once more, as shards recovered in turn, and then waited 15 s for the end of the pass |
| **By age, but the last 8 tokens go to the calls in turn** | Chosen. It keeps no further state |
| **A turn of deferred requests lasts for all that wait** | Chosen |
| **In a node's first 30 s, deferred requests share the ordinary limit** | Chosen. New calls are then slow until the backlog has drained, and those that are refused join it |
| New calls join the backlog in the SDK | Not built. One dead shard would delay all others |
| **Checkpoints every 15 s** | Chosen. Above about 300,000 actions/s the limit by size is probably reached as often |
| Limit the followers that replay on a node that leads | No clear gain. Not kept |

In the overload simulation, each step alone:

| Case | Step | Longest wait, s |
|---|---|---|
| 12 s without a quorum at 40% of the capacity; small and large clients | Before | 19.8; 20.5 |
| | Passes by age | 14.3; 19.1 |
| | And the longer turn | 14.1; 14.8 |
| 6 s after a start, at 80% | Both of those | 25.2 |
| | And the ordinary limit | 18.4 |
| | And refused calls join the backlog | 8.9 |
| | And the final order | 8.3 |

## Real processes

`peak --scale 0.33 --stored-scale 0 --round-trip 4ms` on 6 nodes that share 8 cores, all killed for 5.6 s. Three clusters ran side by side on a 32-core guest. The replay saturates those cores, so
even new calls waited for seconds, and the guest's host decided as much as the build did.

| Build | Longest stall, s | Longest wait, s |
|---|---|---|
| Before | 11.1, 11.1, 9.8 | 20.1, 22.1, 14.4 |
| Passes and the longer turn | 10.6, 10.4, 10.0 | 20.9, 20.3, 16.2 |
| And checkpoints every 15 s | 9.9, 9.6, 9.8 | 18.7, 19.5, 14.2 |
| Every 10 s instead | 9.0, 9.1, 8.9 | 14.9, 16.5, 16.1 |
| 15 s, and a limit on followers | 9.2, 9.7, 9.2 | 12.7, 17.2, 16.3 |
| 15 s, and 40 ms of delay for deferred requests instead of 16 | 9.0, 9.5, 9.7 | 14.6, 16.5, 14.9 |
| 15 s, and the ordinary limit (`2cf416d`), with a busy host | 9.8, 9.5 | 19.9, 19.4 |
| The final build. The p99 was 4 to 8 s before the fault, so these clusters were overloaded already | 11.0, 11.5, 11.6 | 24.8, 23.7, 26.2 |

The interval changed the CPU an action by less than the noise, 210 to 232 µs. With the final order at scale 0.15 on a shared machine, the longest stall was 10.3 s and the longest wait 14.1 s, and the median call of each of the outage's
first three seconds waited 9.6 s. The slowest had been refused repeatedly with code 201.

## A saturated shard

On six machines, `8b1d119` still had longest waits of 40 and 45 s. In the first of those runs, reads and checkouts had caught up 20 s after the restart, but over 1% of the actions
of every second waited until the whole backlog had drained. Reads of two shards, which are logged, waited as long. Only one rule separates those kinds: a shard with a standing queue refuses
logged interactive calls, whatever their age. A gateway's limit disregards a slow minority of shards, so no queue put those calls in order. No counter of refusals was recorded, so that cause is inferred.

The overload simulation had no such shard. With one that serves 1.4 times its rate of actions, 600 skewed clients and an outage of 10 s, it shows the same pattern: the longest wait grows by a second each second.

| Option | Longest wait, s |
|---|---|
| Before; with 1.2 and 2 times the rate | 32.2; over 47 and 18.7 |
| In the SDK: a backoff of 50 ms after code 201, and all tokens by age | 29.9 |
| And refused calls join the backlog at once | 29.6 |
| The shard allows deferred calls a queue that is 0.2 or 1.5 s longer. The calls that they displace then starve | 21.2; 21.3 |
| **The shard allows a queue that grows with the age of the request ID**; with 2 times the rate | 12.1; 12.1 |

From 10 to 60 ms of queue for each second of age, the result was 12.1 to 12.5 s at all three capacities. The rule needs no change of a frame or of an SDK. It holds for a minute after a replica has opened a checkpoint,
because in a flood the oldest calls are the flood's. A gateway's 30 s became that minute too, since both backlogs outlasted them. A client whose clock is ahead waits longer by that much.
`TestSaturatedShardServesTheBacklogOldestFirst` fails with the age disregarded.

Real processes show less. These are 3 nodes and 2 shards at `--round-trip 4ms`, killed for 6 s, with the clusters of a row side by side at load averages of 37 to 76. Other programs decided much of each
cluster's capacity, which in the last two rows stayed below the offered rate for most of the load. Traces showed 10,000 to 140,000 refusals a second on a shard. Each cell has the longest stall and the longest wait, in s.

| Unit of the queue's length | Actions/s | Before | After |
|---|---|---|---|
| Shares of an entry (`6f70d05`) | 24,000 | 9.2, 13.4 | 10.5, 19.4 |
| The same | 24,000 | 11.7, 35.4 | 16.9, 29.0; 12.7, 33.6 |
| **Calls** | 26,000 | 15.3, 36.4 | 13.6, 32.2 |

A share varied between 4 and 80 KiB, which hid the age, and the queue reached the limit of outstanding calls. Counted in calls, its length followed the age of the backlog, and the p99 of the outage's first three seconds
fell from 33 to 35 s to 22 to 23 s. **The slowest calls still waited until the backlog had drained.** A possible cause is that clients spend their tokens on younger calls. On six machines, [one run](../measurements/final-check.md) then had a longest wait of 30.4 s.

The order does not shorten the stall, which was 15.6 s in that run, and the longest wait cannot be less.

## `quorum-loss`

`--duration 40s --stored-scale 0` at 60,000 actions/s on 32 cores, one run each. Times are from the return, in s. The target for all calls is 3 s.

| Build | First commit of the last shard | Highest rate, thousands | New calls normal | All calls normal |
|---|---|---|---|---|
| `2cf416d` | 1.8 | 200 | 5.6 | 7.6 |
| And 40 ms of delay for deferred requests | 1.8 | 188 | 5.6 | 6.6 |
| **The final order, and a leader with over 1,024 entries to replay transfers at once** | 0.7 | 171 | 0.6 | 4.6 |
| And 80 ms of delay for deferred requests. New calls had a p99 of 270 ms instead of 40 | 0.5 | 243 | 2.6 | 3.6 |
| 40 ms and a limit on followers. The guest waited 415 s of CPU time for its host | 1.6 | 76 in the first 10 s | Never | Never |

**The target is missed, and the bottleneck is the spare capacity.** The backlog has about 370,000 actions, and the measure counts whole seconds, so it would have to drain between 0.6 and 2.6 s, at about 245,000/s. The cluster
reaches that only at its peak, and only if new calls give up their latency.
