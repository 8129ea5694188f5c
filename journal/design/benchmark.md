# The load generator

## Problem

The bots have 8 cores and should be able to offer 600,000 actions/s with as many reads: 13 µs for an action, its
read, the SDK, TLS and the record. They must follow the mix exactly with under 2% rejected, although the ledger
assigns all IDs and the load is open loop. They must not know where shards are, yet the report has figures for each
shard. And what they saw must survive SIGKILL, because the instance faults kill them.

## Decisions

**Bots log, the harness analyzes.** Each call leaves a 32-byte sample: its tick, latency, outcome, and the accounts
and book that it touched. Stalls, the cross-shard fraction, the background, stale attempts, reclaim times and even
the list of players to reconnect after a kill are all derived from samples. Histograms inside the bots would have
needed the slot map there, and would have died with the process. Stalls use two bitmaps for each shard, one bit a
millisecond, because bitmaps merge across machines by OR.

**Memory-mapped files** hold samples and the record. A write is a copy, with the first byte stored last, so a killed
process leaves no partial entry. The record of `peak` takes 520 bytes for each action with its read. Inventory pages,
9% of reads, are the largest part (1,346 bytes each), followed by loot and book depth.

**One thread and one mutex for each process**, and one process for each core. A jump then moves a pointer between two
instances. The cost is that players jump only within a process, which the ledger cannot tell.

**Activity is Zipf over the whole game**, not within each location. The second reading gives the most active player
17 actions/s at the peak rate, and the first 139, so the first is the harder one.

**Redraw the player, never the action.** An action takes its items out of the model until its result arrives. If the
drawn player lacks what is needed, another is drawn. In a full-size run, 28 of 720,000 actions had to become loot.

**Level item count.** With uniform sizes, 100 actions mint 105 stacks, and crafts and kills burn 57. Smaller loot would
have made the workload easier, so `consume` burns the instance's surplus. 100,000 actions moved 2,004,361 items to 2,005,163.

**Cancellations** choose orders outside the nearest 30% of the price levels, which crossing orders seldom reach. That
leaves 0.01% to 0.05% of actions rejected, all of them cancellations that lost the race with a fill, while 99.8% of
crossing orders match (scale 0.01). The open orders that this needs at the start are placed before the run.

**Import IDs.** The first design kept a start time and an offset in a state file, so that request IDs could be fresh
UUIDv7 values. A lost file would have minted everything twice, and line numbers shift when a user fixes a line. IDs are
now a function of the name, the account and the part. A constant timestamp would have put every ID at or below the
history's horizon and forced a lookup, so the timestamp field holds the account number.

## Cost of the bots

`BenchmarkBotCapacity` runs one process with an eighth of the instances on one core, against a server that stores
nothing and answers each batch in three writes. Figures are from an 8-core AMD EPYC guest, 8 s a run.

| actions/s on one core | CPU µs an action | p99 ms |
|---|---|---|
| 7,500 (the peak's share) | 58 | 9 |
| 37,500 | 23 | 11 |
| 60,000 | 14.6, 15.5, 16.3 | 28, 22, 231 |
| 75,000 (the goal's share) | 13 (saturated) | 39 to 3,200 |

So eight such cores offer about 480,000 actions/s within the latency limit, and 600,000 only with their own delay above
it. The goal is not met. At low rates the cost is that of the messages. At saturation, batches grow until the cost is
13 µs whatever is changed, so p50 is the better measure there.

| change | its own gain |
|---|---|
| Sleep at least 50 µs when the timer wheel is behind, instead of `Gosched` | With one thread, `Gosched` ran the wheel again before the network poller. Not timed alone. |
| Allocate and touch the files before the run | Growing them was 2.9 µs an action in the profile. At 37,500/s, p99 128 and 26 ms became 17 and 11 ms; CPU did not move beyond noise (23.3 and 24.4 against 24.1 and 22.9 µs). |
| Huge pages for the heap | At 37,500/s, 24.1 and 22.9 µs became 21.6 and 22.8. At 75,000/s, p50 200 and 34 ms became 11 and 31. |
| Decode action results into one reused message | Removes two to four allocations an action. Not timed alone. |
| Draw a tick's players ahead, to overlap their cache misses | None: 13.1, 13.1 and 13.2 µs against 12.2, 13.3 and 13.2. Dropped. |
| Two threads on the one core | Worse: 14.1 to 14.8 µs, p50 above 300 ms. |
| Parse import lines on all cores | 5 million items in 2.4 s instead of 7.9 s, on 8 shared cores. |

What remains is flat: two thirds is building and encoding requests, mostly cache misses in the model and in the SDK's
table of calls, which have left the cache since the instance's previous tick.

### Against a real cluster

The table above predates the SDK's event loop, with which `Flush` writes on the wheel's goroutine and one goroutine reads all connections.
[The client protocol](client-protocol.md#event-loops) has its gain and the method. These are single runs on a crowded 32-core guest, with
the bots on 2 cores and the record on:

| Command | Equivalent on 8 cores | CPU µs an action | Use of the 2 cores |
|---|---|---|---|
| `peak --scale 0.25 --stored-scale 0 --rate 75000` | 300,000/s | 17.4 | 65% |
| `transfers --scale 0.25 --rate 100000` | 400,000/s | 7.9 | 39% |

**Late ticks.** An idle Go scheduler rounds a sleep up to a millisecond, so ticks were sent late, and that counted as the ledger's latency.
A `timerfd` now wakes the scheduler at each slot of the wheel. In one pair at 7,500/s, p50 fell from 15.5 to 14.5 ms for 4% more CPU in the
bots; a second pair was disturbed by the host (29.6 to 21.5 ms, 6% more). Waking every 0.5 ms gained the same 1.0 to 1.2 ms for 75% more CPU.

## Wrong guesses

- The first full-size run committed nothing for a minute, and the bots looked guilty, at 50% CPU. The cause was a pause
  in the nodes' collector, after which all 3,000 clients failed over at once and spent their time on TLS handshakes.
  See [overload](overload.md).
- Inventory sizes and prices came from the account number times the golden ratio, which is also the ledger's slot hash. Shards with equal player counts
  then held 52 to over 150 MB. They now use another multiplier.
- A `--find-max` step far above the maximum spent over a minute draining and resolving its backlog. A step now stops once
  more than 1% of the run's actions are late, since some window's p99 must then exceed the limit.
