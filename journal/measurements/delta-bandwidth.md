# What limited 12 and 48 machines

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

**Problem.** At 300,000 actions/s on 12 machines the p99 was seconds, and 48 machines saturated at 860,000/s, with half of the cores idle.

Runs are `peak-uniform --stored-scale 0` on 8-core guests with 4-core load machines, without the checker. *In turn* means that one run switched between the settings every 4 s, and a cell is then the median
second. Nothing else is comparable: the same build had a p99 of 56 ms on one set of 12 machines and 97 ms on the next, at 200,000/s. An instrumented build timed each stage, and logged every stall over 12 ms.

## Deltas filled the links

The slow seconds had no local stall. Instead, writes to a follower's socket blocked for 200 to 440 ms. A [delta](../design/follower-deltas.md) adds about 400 bytes an action to the 250 of the log, so a node with two
busy shards sent each follower about 16 MB/s, and one pair's tunnel did not carry that while its machines were busy. Once a link fell behind, the backlog took 10 s to clear.

| 12 machines, in turn | With deltas | Without |
|---|---|---|
| 240,000/s: p99, ms | 69 | 60 |
| The same with a linger of at most 15 ms | 102 | 80 |
| 300,000/s, deltas written as 16 KiB each millisecond: p99; worst second | 268; 8,847 | 94; 138 |

They already had a connection of their own, and pacing them did not help, so the limit is the link and not a burst. Without them:

| Saturation | Before | Without deltas |
|---|---|---|
| 12 machines, 24 shards | 401,000/s | 496,000 of 520,000/s |
| 48 machines | 860,000/s, 48 shards | 1,245,000 of 1,300,000/s, 96 shards |

Those are single runs on different machines, and the second row changed the shards and admission too.

**Choice.** A leader sends deltas if the round trip between nodes has ever been under 0.3 ms, or while its CPU is scarce. The round trip only stands for bandwidth. The first rule used the current
round trip and the process's own CPU time. A saturated cluster on one machine then stopped its deltas and committed a third less; `e95ee1c` corrected that.

## Packets

The tunnel's delay follows the packet rate, and hardly the bytes. Between idle machines the p99 was 5 to 7 ms at 1,000 packets a second, 11 to 13 at 12,000, and 7 to 9 beside 12 MB/s of large writes.

| In turn, 12 machines | p50; p99, ms | Kept |
|---|---|---|
| 240,000/s, answers linger up to 30 ms; up to 15; not at all | 37; 79, then 43; 102, then 50; 112. The median commit took 4.8, 6.8 and 8.6 ms | 30 |
| 240,000/s, a write pause of 1.65 ms; of 3.3 | 35; 60, then 32; 48 | 2.8 ms for 11 peers |
| 200,000/s, the same | 33; 53, then 33; 51 | |
| 200,000/s, a linger of up to 36 ms; also rounds of at most 1.5 ms | 34; 50, then 32; 50 | No |
| 100,000/s, routed; forwarded; forwarded with linger | 25; 67, then 27; 62, then 31; 51 | Clients stop routing from 150,000 batches a second in the cluster, not 240,000 |
| 300,000/s, BBR; Reno on the links between nodes | 41; 94, then 39; 92 | No. Cubic on all sockets, in a run of its own, was worse |
| 200,000 and 300,000/s, [one-round commit](../design/one-round-commit.md) | 86 to 92, and 101 to 110 | No |

A process that spun on every idle core, so that no core had to be woken, raised the raw p99 from 12 to 18 ms.

## Pages beyond the heap's goal

For the last seconds before a collection, entries took 12 to 30 ms to apply. The heap had been [populated](../design/tail-latency.md) up to its goal, but stacks and fragmentation take it further, and the host
supplies a huge page in 10 to 20 ms. It is now populated a quarter further, by at most a sixteenth of the memory limit; without that bound a node had 8.7 GB resident. The next run had no such series on most nodes; that was not measured in turn.

## What is left

- **Latency.** A forwarded order crosses the network nine times, at a p99 of 11 to 22 ms for a round trip. On a machine that loses one core to steal, a sync takes 1.9 ms instead of 0.5, and a commit 10 to 12 instead of 3 to 5.
  A third to a half of the machines were like that, and which ones changed within minutes, so moving leaders off them was not tried again.
- **Saturation.** At 520,000/s on 12 machines one shard's apply queue was 140 to 250 ms behind, on the machine with the most steal, while the nodes used 4.2 of 8 cores. At 1,000,000/s on 48 the median node used 3.0 cores and the
  busiest 4.1, and the p99 was already 4.7 s. Twice the shards on 12 machines did not lower the p99 at 300,000/s, and eight times the calls in flight did not raise the saturated rate.
- **Not built:** an answer from the deciding shard straight to the client. It would save half a round trip of a routed order, but a client's link to that node would become a new way to lose a reply.
