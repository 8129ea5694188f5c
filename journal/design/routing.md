# Removing the gateway's hop

**Problem.** A call went to any node, which forwarded it to the shard's leader: 3.2 round trips on one shard and 5.1 to 6.3 on two. No cluster met a p99 of 50 ms on separate machines.

Runs are `peak-uniform --stored-scale 0` for 15 to 78 s on 8-core guests, once each and without the checker unless noted. Latencies are p50, p99 and the worst window, in ms. "In turn" means that one run switched
between the settings every 4 s. **The machines' noise is as large as most effects below**: single machines lose 1 to 3.6 of their 8 cores to steal, then commit in 10 to 12 ms instead of 3 to 5, and set the tail. Which
machines those are changes within minutes.

## The roofline

The network is a userspace tunnel, and its delay grows with the packet rate of a machine:

| Packets a second | 0 | 7,700 | 15,000 | 32,000 | about 50,000 |
|---|---|---|---|---|---|
| Round trip: p50, p99 in ms | 2.1 to 3.7 | 2.4, 10.8 | 3.4, 14 | 5.4, 26 | Saturated |

A trade needs four round trips and two syncs, so at 30,000 packets a second its median cannot be under about 22 ms. Routing saves a round trip and splits a batch into one packet for each leader.
It therefore wins while packets are cheap, and loses when a tick of an instance holds many calls. Cores are not the limit: at 60,000 actions/s a node of six uses 1.5 to 2.3, and the tunnel 0.6 to 0.8.

## Routing from the SDK

| 6 machines, 60,000/s, one set of machines | Latency | |
|---|---|---|
| Forwarded, as before | 23.4, 43.5, 54 | |
| Answers do not linger | 20.2, 40.2, 44 | |
| And [longer rounds](rounds.md) | 19.3, 40.4, 45 | |
| And a batch is split into at most 3 parts | 17.3, 38.4, 42 | |
| Every call goes to its leader | **13.3, 27.1, 29.4** | 166 µs and 3.4 packets an action |

The prediction had been that full routing loses here, for its packets. It does at higher rates:

| 12 machines | Forwarded | Routed |
|---|---|---|
| 150,000/s, in turn: p99 | 38.8 | 53 to 67 |
| 300,000/s: p50, p99 | 38 to 44, 75 to 95 | 73, 709; the tunnels are full |
| The same, routing only the large parts of a batch: p99 | | 89 to 95 |

So a node reports that it is busy above a rate of batches, and clients then stop routing. Three corrections followed:

- Only busy nodes let answers linger at first. One busy node makes all clients send whole batches, and the others then wrote each answer singly: a p99 of 80 against 67 ms at 150,000/s.
- On 48 machines at 1,000,000/s no node was busy, but the 8 load machines' tunnels were, and 655,000/s committed. The limit now has a bound for the whole cluster; 860,000 of 900,000/s committed after that.
- The limit of 2,250 batches for each processor was just below what 6 machines read at the game's load, so clients kept switching. With 3,000, the one run had 19.3, 42.5 and 47.4, against the three below.

**Return paths.** The shard that decides a transaction answers the gateway itself. In turn on 12 machines, p99 was 106 against 112 ms at 220,000/s and 80 against 82 at 150,000/s: within the noise.
It saves half a round trip only for a forwarded call.

## A router on each game host

`e769c86` has it: a stateless process for 30 instances, which sends one batch to each leader every 4 ms, on connections of each token. It was removed.

| | Latency | Ledger µs | Router µs | Packets |
|---|---|---|---|---|
| 6 machines, 60,000/s: router | 23.6, 52.5, 59.6 | 188 | 218 | 2.5 |
| The SDK, three runs | 21 to 30, 44 to 71, 49 to 91 | 180 to 195 | | 2.9 to 3.2 |
| 12 machines, 120,000/s: router | 26.5, 89.6, 209 | 175 | 180 | 2.7 |
| The SDK | 29.6, 69.6, 79.4 | 183 | | 2.6 |

Thirty instances have too few calls in 4 ms to fill a packet for each leader, and each call is read, decoded and written twice more. The prototype was not tuned, and only that interval ran on separate machines.

## Avoiding slow machines

`3083c55` moves leaders off a node whose syncs take twice the median and over 1.3 ms, and its clients use another gateway. On 12 machines at 120,000/s it had 24.8, 49.4 and 71.7 against 29.6, 69.6 and 79.4,
with 2 changes of leader and one second at 154 ms. But the raw round trip was also lower in that run (p99 10.7 against 18.7 ms), so it proves nothing, and it was removed. It is the most promising next step: measure it in turn.

## Against 6646bba

Alternating on the same machines, with `a8169cd` on 6 and 12 (and the higher limit at 300,000/s), and `c2c083e` with the higher limit on 48.

| Machines, offered/s | 6646bba | New |
|---|---|---|
| 6, 60,000 | 46.1, 203, 255; 183 µs | 21.2, 43.5, 48.6; 180 µs; the checker passes |
| | 31.5, 73.2, 89.6; 195 µs | 30.2, 70.7, 90.6; 195 µs |
| | 29.2, 60.2, 66.6; 196 µs | 23.6, 58.4, 67.6; 192 µs |
| 12, 75,000 | | 17.2, 44.5, 57.3; 241 µs |
| 12, 120,000 | 31.4, 135, 309; 187 µs | 29.6, 69.6, 79.4; 183 µs |
| 12, 300,000 | | Overloaded, with p99 of 4 to 13 s; a load machine lost 3.6 cores. No report |
| 12, 480,000 | Overloaded; no report within 90 s | 401,000 commit; 107 µs |
| 48, 60,000 | 28.3, 93.2, 129; 1,094 µs | 18.2, 120, 188; 916 µs; raw round trip p99 107 ms |
| 48, 480,000 | No report within 60 s | No report within 60 s; one load machine saw a p50 of 50 to 111 ms and a p99 of 2 s |
| 48, 900,000 | | 860,000 commit; 137 µs |

The median is better wherever calls are routed. The tail and the saturated rates are not shown to be better. 6646bba had earlier reached 421,000 and 877,000/s on other machines, and a p99 of 113 ms at 480,000/s on 48, so
**a regression at high rates is not excluded**. The runs without a report were given too little time to drain and audit, and their logs were not kept.

On 12 machines the overloaded nodes started 660 detours at 480,000/s and 117 at 300,000/s, with no link cut. After `4747fae`, 48 overloaded machines started one, so the sizes are not comparable.

## Not built

The one-round commit for two shards, and reads confirmed in parallel. With routing, calls on two shards take 4.4 round trips: half a trip from the client, a consensus round, half a trip to the second shard, its round,
and a whole trip back through the first. A book must not match before the reservation is durable, so orders would gain little; trades would gain one. That is reasoned, not measured.
