# Pacing entries, and the cost of each entry

## Problem

In the first version each shard proposed by itself, as soon as its previous entry had committed, and every replica
applied an entry at once. A profile of `peak` at 60,000 actions/s on 24 cores gave the Raft loop 6.6% of a node's CPU
and the log 4.4%. Batches shrink whenever there is idle CPU, so I expected that pacing them would save a fifth or more.

**That guess was wrong.** Pacing saves 0 to 5%. Most of the CPU goes to cache misses in the state machine and to client
sockets, whatever the batch size, and under overload the loop and the log fall to 1.3% and 1.2% by themselves. What
pacing does improve is latency.

## Method

One 8-core guest: three nodes and 12 shards on 6 cores, bots on 2. `peak` with 100 instances, 25,000 players and 4
million items, 10 s a run, without the checker. These cores are slow (a sync takes 1.2 ms), so 20,000 actions/s fill 75%
of them. The gateway's linger was cut to 1 ms, because it hides the median. Two alternating runs each.

| variant | trade p50, ms | p99 of all actions, ms | CPU, µs an action | entries/s led by a node |
|---|---|---|---|---|
| each shard by itself, one entry in flight | 26.4, 28.9 | 59.9, 59.6 | 226, 230 | 840 |
| three entries in flight | 29.7, 29.3 | 62.5, 60.9 | 230, 230 | 2,000 |
| and common rounds, 2 ms apart | 25.2, 25.7 | 62.2, 56.8 | 225, 225 | 1,300 |
| and followers applying one at a time | 22.8, 21.9 | 49.7, 54.3 | 225, 226 | 1,330 |
| the same, rounds 4 ms apart | 23.3, 22.5 | 52.5, 49.7 | 212, 219 | 850 |
| the same, rounds 1.5 write latencies apart (a later series) | 19.7, 22.4 | 41.0, 46.8 | 227, 225 | 1,060 |

Pipelining alone is a loss: it more than doubles the entries. With rounds it gains 8% of the median. Delaying followers gains
another 12%: they are two thirds of the apply work, nobody waits for them, and a round made them all start at once.
The kept version derives the number of busy followers from the age of their batches, so it needs no core count. It
takes the last row's interval, which is 1 ms on a fast, idle node.

## What did not work

| attempt | result |
|---|---|
| Run the Raft loop on the goroutine of the network or the log when it is idle, to save a wakeup (commit `c25607a`) | 402 to 395 µs at 10,000/s, within the noise; trade p50 24.4 ms against 22.8 |
| Send read confirmations in the frame of the next acknowledgement (the same commit) | 424 to 418 µs at 10,000/s, and a confirmation took 3.5 ms instead of 1.7 |
| Let calls and replies wait up to 1 ms for a Raft frame | 27% fewer writes, but only 407 to 398 µs |
| Sync a new segment's zeros every 512 KiB, so that no large sync delays the log | p99 49.7 and 50.4 ms against 41.0 and 46.8; slow syncs were as frequent between segments as during them |
| Give each local node its own third of the cores | 162 to 142 µs at 30,000/s, but p99 from 104 to 303 ms |
| Limit each local node to half the cores (`GOMAXPROCS`) | 156 to 148 µs, p99 from 101 to 114 ms |

Two runs of the first series were about 40% faster than their twins, the bots included. The guest's speed varies, so
differences under 5% mean little. A series on the 32-core machine was discarded: other work changed its results more than any variant.

## A node that catches up

When the three nodes share 6 cores at 25,000 actions/s and one returns after 13 s, its catch-up overloads all of them, and
p99 stays at seconds for 4 to over 15 s. Letting it work off its backlogs on half the cores only (commit `2927c3c`) did not
help: the worst window's p99 was 10.4 and 13.4 s with the limit, and 2.2 and 13.6 s without. The load leaves about one core
free, so any useful rate of catch-up exceeds it. I did not measure nodes with cores of their own. At 9,000 and 15,000 actions/s the
limit does help, so it was restored: see [overload](overload.md).

## Shards on three nodes

30,000 actions/s, default settings, two runs each. Fewer shards mean fewer cross-shard actions and larger batches.

| shards | 3 | 6 | 12 | 24 | 48 |
|---|---|---|---|---|---|
| CPU, µs an action | 146, 145 | 156, 158 | 167, 162 | 170, 174 | 176, 178 |
| p99, ms | 44, 42 | 43, 69 | 70, 77 | 91, 90 | 131, 100 |

A replica applies on one core. A node therefore needs enough replicas to use its cores, and each one beyond that costs latency.

## Checkpoint interval

20,000 actions/s. Every node is killed after 50 s and restarted 1 s later. One run each.

| interval | longest time without a leader | CPU, µs an action (replay included) | median of the p99 of each second, before the kill |
|---|---|---|---|
| 5 s | 3.5 s | 230 | 39 ms |
| 30 s | 5.3 s | 223 | 40 ms |
| 120 s (none was due) | 10.2 s | 233 | 35 ms |

The interval barely changes the CPU in this small world, where a checkpoint has few accounts to write. Replay takes about
a seventh of the time that it covers. 30 s stays the default: only a restart of a majority waits for replay, and with the full
population each checkpoint writes more accounts. The limit of 64 MiB of entries bounds the replay at higher rates.

## Sending only to a quorum

With followers on deltas, the Raft loop was 10% of a node's CPU at 45,000 actions/s, a quarter of it allocation. Commit `021147d` sent each round's
entries to one follower only, and merged them for the other until the next tick, or until two entries were uncommitted. I expected 5%.

Separate runs of 10 s said 1 to 7%, but one binary's median latency varied from 14 to 24 ms between them. So one run of 64 s switched between four variants
every 3 s (`peak --scale 0.25 --stored-scale 0`, 45,000 actions/s, three nodes on 6 cores). Latencies are medians over ten or eleven seconds each.

| rounds apart, in write latencies | appends go to | CPU, µs an action | p50, ms | p99, ms |
|---|---|---|---|---|
| 1.5 | all | 102.0 | 18.6 | 34.6 |
| 1.5 | a quorum | 101.5 | 17.9 | 32.3 |
| 0.75 | all | 104.0 | 15.3 | 36.6 |
| 0.75 | a quorum | 102.8 | 18.2 | 34.1 |

About 1% does not pay for a commit that waits when one follower stalls, so `c725804` removed it.
