# Many machines

All runs were on rented 8-core guests whose network is a userspace tunnel: 2.6 ms for an idle round trip, and a core or more
of each machine at 30,000 packets a second. CPU steal reached 13%. [scale-runs.md](../measurements/scale-runs.md) has the
figures. This is what happened on the way.

## The packet rate bends the curve

`peak` at 60,000 actions/s had a p50 of 31 ms on 6 machines and 50 to 57 ms on 12, with the nodes using a third of their
cores. The tunnel's processes were at 60 to 85%. A node sends each call, reply and channel packet as soon as it has it, and
with more peers fewer of them share a write.

| change, 12 machines, 24 shards, 60,000/s, one run each | p50 | p99 |
|---|---|---|
| e0f8bfe | 57 | 2,458 |
| ea32dad: node-wide Raft rounds | 50 | 259 |
| a later build, no pause (the control) | 36 | 95 |
| the same, a pause of 150 µs for each open connection after a write | 30 | 101 |
| the same, 400 µs | 32 | 111 |

The pause of 150 µs was kept. **Its own gain is 36 to 30 ms in the median, and nothing in the p99.** The message of commit
39aee33 claims 50 to 30: it was written before the control had run, and most of that difference was the hosts' noise or
other changes. A fixed linger had lost on one machine ([transport.md](transport.md)), so the pause starts at 7 connections.

What remains is the number of hops. A trade crosses the network in 6 round trips: client to gateway, gateway to leader, three
consensus rounds and one exchange between the shards. At 3 to 4 ms each, with the waits for rounds and syncs, that is a median of
25 to 30 ms, and the p99 of 50 ms was met only in quiet periods. Not tried: sending from the SDK straight to the
leader, and replying before the last round ([ordering.md](ordering.md)).

## Splits

The first growth from 3 to 12 machines lost nothing, but stalled a shard for 1.73 s: the split's checkpoint wrote 30 s of
changes while the shard was paused. Every replica now takes an ordinary checkpoint first.

## The full world

- The import of 2 billion items took 137 s by the benchmark's clock, of which about the first minute was spent waiting for nodes
  that had not joined yet.
- The check of a 60 s run took 338 s, with the checker idle for most of it. The feed skipped 33 million import records
  at 2 MiB for each round trip. A scan that skips everything now reads up to 32 windows.

## Failures

- **A congestion collapse.** After all six nodes lost power at 60,000 actions/s, they replayed for 14 s and then committed 5 to 40% of
  the load for 20 s. That led to [overload.md](overload.md). The checker of that time ran out of memory on the record, so that run
  is unverified; the fault runs were repeated at 18,000 actions/s.
- **A restored image that was never synced.** The test copied an old image over two data directories without `sync`, and the next power
  loss emptied their files. Both nodes refused to start. After a further power loss with a reboot, the other four stayed
  suspect, as designed. `meridian node confirm-disk` and two empty nodes brought the cluster back, and the checker passed. The fault
  was in the test, which then synced its copy.
- **Old seeds.** Nodes that were started while a seed address still belonged to the previous cluster exited with "the seed node does not
  belong to the cluster of the join token", and two clusters waited for them for minutes.
- **A 10-minute run without a check.** The full world held 60,000 actions/s for 10 minutes, and the benchmark then failed at its first
  instance fault: with 16 workers, the victims outweighed worker 0's share, so it had no other instance for their players. The
  record was lost with it. Worker 0 now keeps at least half a share.

## 1,008 nodes: a collapse

21 nodes on each of 48 machines, 336 shards. All joined, and elected 337 leaders in 337 elections. Idle, the median node had 3
connections, 2 heartbeat peers and 62 MiB. The import worked. Then 3,000 instances connected and 400,000 players logged in. Within 20 s
only 205 nodes answered a status request in time. The median node went to 144, 390 and 680 connections, some 14,000 sockets on a
machine, the tunnel's process was at 96% of its one thread, dials timed out, and the sessions expired before the load began. A rack was killed
on schedule about a minute into that, so the failure to recover has two causes that the run cannot tell apart. There was one attempt.

The cause is the full mesh, which had been written down as a cost in memory (36 KB a connection) and is really a cost in packets: handshakes,
and one small write for each peer where a small cluster has one large one. The same effect makes an action cost 149 µs on 12 machines and 266 to
364 µs on 48. What to build: routing in the SDK, which removes the gateway's connections; one connection for each pair of machines; a
limit on concurrent dials.

## 7,290 violations

The full world under `frozen-instance` and `rack-loss` together (3e575a3, seed 3178851519) ended with 7,290 violations. The report keeps
ten. All ten were inversions of real-time order by 101 to 108 ms between workers 3 and 14, and worker 3's calls were answered up to 135 ms
before their own commit timestamps. Measured afterwards, those two clocks were 158 ms apart: the guests had been drifting for over an hour, and the
checker assumed at most 100 ms. The record had been deleted, so the other 7,280 were never seen, and **that run is inconclusive**.

The test's precondition was false, so it was replaced by a stricter one, which the author of the [final check](../measurements/final-check.md) reviewed: the same workload and
seed, clocks set to within 1 ms, and `--clock-error 50ms`. On 6062c64 it found no violation in 21,150,917 records. The clocks were not measured again
after it; they had been drifting by up to 2 ms a minute. A bound of 5 ms would test much more. `bench` now refuses to start when its workers' clocks provably exceed the bound.

## 45 minutes

Six machines at 60,000/s. Memory and the log stayed level, and each node's disk grew by 274 MiB a minute, or 160 bytes an action on each copy. The p99 of the
median second, for each 5 minutes: 72, 45, 49, 44, 68, 78, 70, 86, 98 ms. The rise was not diagnosed. Other large runs shared the hosts in the second half,
and the history was growing too.

## Relays

This section alone was measured on one shared machine and on the simulated network. [docs/scale.md](../../docs/scale.md#relays) has the tables.

| Option | Connections a node at 1,008 nodes on 48 machines | Outcome |
|---|---|---|
| Routing in the SDK | 335 between leaders, and up to 3,000 from instances | Not built: an instance should keep one connection |
| A grid of nodes | 62 | Crosses the network twice. As the row for 1,000 machines shows, 17 packets an action against 11 |
| One link for each pair of machines | 22 | Kept: 4.9 packets an action, for three times the writes, most of them on loopback |
| That, in a grid of machines when there are many | | Kept, since a node alone on its machine has no other way to bound its connections |

The first model counted only writes, and showed no gain at 60,000 actions/s: 6.2 between machines against 5.5. The gain is in acknowledgements. A direct link of such
a cluster carries a frame every second or two, and each exchange ends with three bare packets.

**Retransmit or report.** A relay that dies could simply fail the calls that passed through it. But a relay that is only slow looks the same, and unknown outcomes
would add retries just when the cluster is overloaded. Each hop therefore keeps its frames, and a false suspicion costs one duplicate. A hop acknowledges a frame
only after a whole tick, since it could otherwise be killed with the frame still in its queue.

What the fault tests found:

- With rows in the order of joining, the silent loss of a rack delayed frames between the other racks by up to 0.7 s in a plain grid, and 1.1 s with several nodes on a machine: one timeout
  after another. Probing all links after any timeout brought the first to 0.6 s. Giving each rack its own rows brought both under 5 ms. The loss of a quarter of every rack is tested against a bound of 1.5 s.
- A relay that had been cut off suspected all its links when it returned, and dropped frames. The limit now applies to a frame's time at the relay, and not to the age of the suspicion.
- The acknowledgement that ended a suspicion also covered frames that the fault had lost. Those are now sent again.

Acknowledging within 40 ms made 16.0 writes an action on a grid of 1,000, and 100 ms made 13.1. The price is a detour after 180 ms instead of 120, which is still below the election timeout.

Two costs turned up on the way. A router probed a leader 100 ms after each bare channel acknowledgement, since nothing answers one. And with one replica on each
node, the placement put every leader in the first rack: `rack-loss` on 96 nodes reported that 24 of 24 shards had lost their leader. The run of 1,008 nodes had that
shape too, so a third of its machines probably served all calls.

**Relays made the median worse on one machine:** 38 against 17 ms on 144 nodes, and 18 against 11 ms on 192, at about the same CPU. Loopback makes a connection nearly free, and the
cores were nearly full. On 192 nodes the players logged in within 2.3 s against 8.2 s. The threshold of 32 nodes rests on the model alone, which gives 17% fewer packets at 48.
