# The cost of a follower

## Problem

Followers do two of three executions, and execution is [60% of the CPU](../measurements/cost-of-the-replacements.md). The guess was that they still did work that only a leader needs, and that each small entry had a
high fixed cost. **Both were wrong.** [The method](output-stage.md#method) is that of the output stage.

| followers in `peak --scale 0.25 --rate 60000` | share |
|---|---|
| Inputs | 91% |
| Digest | 3% |
| Listing the inputs for the lookahead | 2% |
| Settlements and trimming at the end of an entry | 2% |
| Statistics, memory limits and the clock | under 1% |

A follower has no waiters, so it encodes no reply, and it serves no read and builds no packet. It does encode channel messages, with the responses and votes in them, and notifications. A new leader
must send those, and the digest covers the messages. With 3 shards a follower took 11.5 µs an action, and a replay of the same entries on one thread 8 to 9.5. That bounds what any scheduling can gain.

## Larger batches: kept

One run of that workload on 12 shards rotated the least delay among the shards every second.

| least delay, ms | 10, as before | 25 | 50 | 100 |
|---|---|---|---|---|
| followers' CPU, s | 7.61 | 6.78 | 7.12 | 6.81 |

25 ms saves a tenth of the followers' time, or 3% of a node's, and more saves nothing. At higher rates the delay was already longer, because it grows with the number of busy followers.

The first version delayed every follower. That includes the topology group's, and those that wait to split, for no gain while they are idle, and four tests failed that depend on their timing. A threshold of
2 KiB held failed three. Now the delay applies only if a batch begins within 10 ms of the previous entry.

The longest delay is still 100 ms, and a follower that loses its leader applies what it holds at once. So a failover has at most 15 ms more of log to execute. In one verified run of
`machine-loss --scale 0.25 --rate 40000 --duration 20s`, the shards committed again 29 ms after the kill, and the longest wait was 62 ms. It was 377 ms after the isolation and **605 ms after the pause**, where the
followers must first notice the silence.

## Yielding after each entry: removed

Go does not preempt a goroutine for 10 ms, so a leader may wait behind a follower's batch. deedaad called `runtime.Gosched` after each of a follower's entries.

| `peak --rate 260000`, 12 s, alternating on a 32-core EPYC guest, under the profiler | p50, ms | p99, ms | CPU, µs |
|---|---|---|---|
| Without | 30, 49, 22 | 189, 479, 49 | 82, 85, 78 |
| With | 27, 29, 28 | 227, 1,106, 143 | 83, 84, 81 |

The invocations with it had three times the CPU steal, so this shows no loss either. The machine is saturated at that rate.

## Not tried

A collection takes a quarter of the processors for 100 to 170 ms. Followers could pay for that by pausing while a local leader is behind. They would need small batches and a limit on how many
resume at once, or their own catching up would be the next stall. It also lengthens a failover.
