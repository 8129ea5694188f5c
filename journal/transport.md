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

Under load each node talks to every leader, so its connections grow with the cluster: 106 at 99 nodes. Relaying through a grid would keep them near 2√N, or 63 at
1,000 nodes. It was not built: it doubles the small writes, which are the main cost at that size, and a dead relay would delay shards that have nothing to do with it.
A connection costs 36 KB at each end, because its buffers grow only with its traffic. The handshakes are the larger risk, about 1 ms each and half a million
when load first arrives, so a node makes at most 16 first dials at a time. Dials for Raft and redials do not wait.
