# Transport and routing between nodes

## The problem

At the goal of 600,000 actions/s, with a read each, about 800,000 calls a second cross from a gateway to another node, and as many replies
return. A small write to a socket costs 5 to 25 µs, so they must travel in batches, without a timer that adds latency at low load.

## Decisions

**The transport batches, and the router does not.** The router encodes a call straight into the peer's queue, and the connection's writer takes whatever
has accumulated. A queue in the router would have added a goroutine wake-up to each hop. Without sockets, a forwarded call and its reply cost 296 ns in
the two routers (`BenchmarkForwardCalls`). A 100-byte frame costs 213 ns through TLS on loopback (`BenchmarkSendSmallFrames`). Neither allocates for each call.

**The buffer is beneath TLS.** `crypto/tls` makes one system call for each 16 KiB record, so a buffer above it does not make large writes.

**No pings.** A node that has received data and sent nothing for 500 ms sends one byte. A sender that hears nothing for 3 s dials again. An idle connection
carries nothing, and a large frame on a slow link cannot delay the answer, as it would delay a ping queued behind it.

**Leaders are found on demand.** Announcing each election to all nodes costs the number of nodes times the number of elections. A router instead probes a shard's
replicas when the leader that it uses refuses, disconnects or is silent for 100 ms. Within a term it believes only the leader itself, since followers go on
naming a dead one. A test found that a follower's confirmation of a guessed leader restarted the silence timer, so calls went to a paused leader for 160 ms longer.

**A failed connection fails its calls.** At first only a refused redial did. After a reset between two live nodes the redial succeeds and the leader is not silent,
so the calls and replies that were in the sockets waited for their deadlines, 5 s by default. The router now answers them with an unknown outcome at once. Raft and
the topology do not get this hint, since a reset is no reason for an election.

## Fewer system calls

In a profile of `peak` at 60,000 actions/s, reading and writing peer sockets was 11% of a node's CPU. Two changes were run alternately, three times each, at 40,000
actions/s on 8 cores for 10 s. Other jobs loaded the machine, and the spread shows it.

| Version | CPU µs an action | Peer sockets' share of the profile | p99 ms |
|---|---|---|---|
| Before | 144, 151, 140 | 10.8%, 12.8%, 11.4% | 81, 49, 47 |
| System calls that bypass the scheduler | 139, 128, 153 | 11.5%, 9.4%, 12.5% | 47, 90, 45 |
| That, and calls wait up to 1 ms for a Raft frame (7b20ff3) | 126, 134, 133 | 8.2%, 9.7%, 9.0% | 110, 74, 77 |

The first change is within the noise here. It stays because it is one line and has a clear gain on the client port (client-protocol.md). The second saves
about 2.5 points of the profile, but an action across shards makes four such hops, and its p99 was above the median of the others in every run. It was removed.

## Connections in a large cluster

At first each node talked to every leader: 106 connections at 99 nodes. Relays were rejected, because they double the small writes and a dead one would delay
shards that have nothing to do with it. They were built after 1,008 nodes had collapsed ([scale.md](scale.md#relays)).
A connection then cost 36 KB at each end, because its buffers grow only with its traffic. The handshakes are the larger risk, about 1 ms each and half a million
when load first arrives, so a node makes at most 16 first dials at a time. Dials for Raft and redials do not wait.

## Wakeups and hand-offs

Consecutive runs gave medians from 13 to 29 ms on the shared machine, as its steal went from 0 to 20%. So a temporary build switched among variants every 200 ms, on all
nodes by the wall clock, and compared neighboring periods. That resolves about 1% of CPU and 5% of latency in a minute. The load was `peak --scale 0.1` on three nodes and 6 cores.
Latency is the mean time of a call in the router, reads included. A thread took 115 to 180 µs to wake on this machine, so a faster one may gain less.

| Change | Actions/s | CPU | Writes | Latency | Kept |
|---|---|---|---|---|---|
| Timer slack of 500 µs | 2,000; 33,000; 35,000; 42,000 | -6, -4, -3, -2% | | -12, -9, -5, -6% | yes |
| Timer slack of 200 µs | 25,000; 33,000 | -3, -1% | | -11, +1% | |
| 1 ms, for the runtime's monitor thread only | 25,000; 33,000 | -4, -3% | | -14, -11% | no: it needs a privilege and a guess at the thread |
| Calls, replies and packets wait up to 1 ms for a Raft frame | 12,000; 33,000; 42,000 | -4, -4, -1% | -48, -52, -50% | +17, 0, +1% | above 8,000 frames/s on a connection |
| The same, but a channel packet ends the wait (against the last row) | 42,000 | +2% | +36% | -1% | |
| The Raft loop writes to the socket itself | 12,000; 25,000; 35,000 | +3, 0, +1% | +21, +9, +21% | -5, +9, -7% | |
| That, and the reading goroutine runs an idle Raft loop | 12,000 | +1% | +21% | -8% | |
| That, and so do the log's goroutine and the timers | 12,000 | +3% | +21% | -1% | |
| The writer does not yield before it writes | 35,000 | +2% | +18% | +1% | |
| The log's write gives up its processor at once (`entersyscallblock`) | 25,000 | 0% | +12% | -11% | no: one more processor did as much |
| Rounds 0.75 instead of 1.5 write latencies apart | 42,000 | +2% | +7% | +3% | |

The largest cost was one that Go's profiles omit. `perf` put the runtime's monitor thread at 3 to 6% of a node: it sleeps for 20 µs at a time for as long as
it keeps taking processors from system calls, and the log's writer is in one 70% of the time. With the slack it is 2%. In a nearly idle cluster of 48 nodes it is still 16%. The slack lets a
goroutine in a slow disk read keep its processor for up to 1 ms, which was not measured on a world larger than memory.

Removing hand-offs did not pay. Whatever sends sooner also sends smaller batches, and a call's time goes mostly to waiting for rounds and syncs. The wait for a Raft frame had been
rejected above on a noisy p99; it is free on a busy connection and costly on a quiet one.

Whole runs of the two kept changes together, alternating, at 40,000 actions/s for 6 s:

| | CPU µs an action | p99 ms | Peer writes/s |
|---|---|---|---|
| Without | 110, 112, 122 | 32, 77, 42 | 23,000, 17,500, 19,800 |
| With | 117, 109, 105 | 31, 30, 23 | 9,500, 9,400, 11,000 |

Three smaller changes were not timed in a cluster. Replies are read in place: a 100-byte frame takes 250 ns and no memory, against 430 ns and 111 bytes for a frame that its handler may keep.
Large frames are queued in pooled chunks, which had been 12% of a node's allocations. Background tasks run on persistent goroutines.
