# The client protocol

## Problem

At peak, 3,000 instances each send one batch in every 50 ms tick: 60,000 batches a second whatever the action rate. At 60,000
actions/s a batch holds one action and one read. A small write to a socket costs 14 to 25 µs of CPU on the test machines, and the
whole budget is 40 µs an action. So the costs of a tick (writes, wakeups, framing) matter more than those of a request.

## Method

All figures are from an otherwise idle 8-core AMD EPYC guest. Variants were switched in one binary and run alternately, three times
each. A cell is the median, with the range in brackets. In each row only the named choice differs from the final design.

- **Real**: `meridian bench` with `peak` at `--scale 0.25` (750 instances, 15,000 actions/s, so the full load's rate on each
  connection), 7.5 million stored items, 10 s, no verification, the ledger on 6 cores and the bots on 2. The bots' CPU includes
  generating the load and recording it.
- **Ticks**: `go test ./internal/gateway -run '^$' -bench Ticks -benchtime 80x -cpu 4`. 500 SDK clients and a gateway share one
  process, in front of scripted shards. *Light* is 1 action and 1 read a tick with 2 ms consensus rounds. *Heavy* is 10 and 10 with
  6 ms rounds. Its CPU covers both ends and the harness.

Real was measured early, when the ledger used 320 to 350 µs an action and nearly filled its cores. **The ledger's CPU in it tells the
variants apart in no case.** Whatever the gateway saved, the shards probably spent on smaller batches. The bots' CPU and Ticks do.

## gRPC streams against a framed protocol

Both carry the same `RequestBatch` and `ResponseBatch` bytes on the same port, chosen by ALPN. gRPC got its best case: a codec that
passes encoded batches through, static flow control windows (no bandwidth probes), and the same coalescing.

| | Framed | gRPC |
|---|---|---|
| Real: bots' CPU, µs an action | 63 (62-63) | 96 (95-100) |
| Real: ledger's CPU, µs an action | 325 (317-351) | 340 (329-343) |
| Real: p99, ms | 42 (38-57) | 94 (77-134) |
| Ticks light: CPU, µs a tick | 112 (105-114) | 162 (156-173) |
| Ticks heavy: CPU, µs a tick | 195 (189-200) | 262 (253-273) |
| Ticks heavy: action p99, ms | 34 (34-36) | 55 (54-60) |
| Ticks light: allocations a tick | 4.8 | 26.3 |

gRPC costs 50 to 67 µs more for each tick. It passes every message through one more goroutine in each direction at each end. In Real
the gRPC client also lacks the raw socket calls described below, which explain about 22 of the bots' 33 µs, and its worse p99 is
probably the bots' two cores running out.

The SDK uses the framed protocol, which is about 100 lines. gRPC is the public API, so it stays, and the SDK keeps it as an option
for HTTP/2 proxies.

## When to write responses

The answers to one batch come from many shards: a read after half a round, most actions after one, a trade after three.

1. **No linger.** Wake the writer at each answer.
2. **Linger by elapsed time** (commit aa4c894). Write when a batch is complete, or after as long as the first answer took, within 1
   to 4 ms.
3. **Linger by quantile.** Write when a batch is complete, or when it is as old as the 90th percentile of the connection's batches,
   at most 25 ms. Later answers wait an eighth of that, at least 1 ms.

| | 1. None | 2. Elapsed | 3. Quantile |
|---|---|---|---|
| Ticks light: writes a tick | 1.77 | 1.48 | 1.14 |
| Ticks light: CPU, µs | 124 (111-132) | 119 (115-120) | 112 (105-114) |
| Ticks light: action p50 / p99, ms | 3.9 / 12.1 | 3.9 / 12.0 | 3.8 / 12.0 |
| Ticks light: read p50 / p99, ms | 2.1 / 3.8 | 3.4 / 6.8 | 3.8 / 9.3 |
| Ticks heavy: writes a tick | 9.0 | 4.1 | 2.0 |
| Ticks heavy: CPU, µs | 366 (359-367) | 252 (230-255) | 195 (189-200) |
| Ticks heavy: action p50 / p99, ms | 10.5 / 35.6 | 12.4 / 34.9 | 23.9 / 34.4 |
| Ticks heavy: read p50 / p99, ms | 5.3 / 17.5 | 6.3 / 13.3 | 23.5 / 26.8 |
| Real: bots' CPU, µs an action | 78 (77-81) | 72 (70-74) | 63 (62-63) |
| Real: action p50, ms | 13.5 (11-14) | 11.8 (12-13) | 16.6 (13-22) |
| Real: action p99, ms | 44 (40-56) | 50 (34-51) | 42 (38-57) |
| Real: read p99, ms | 27 (24-31) | 29 (22-29) | 31 (30-35) |

The first guess, 2, assumed that a batch completes within a few milliseconds. Under load it does not, and load is when writes hurt.
With 3 the actions' p99 is unchanged, and a heavy tick costs 47% less than with 1 and 23% less than with 2. The price is the median,
which doubles under heavy load, and the reads' p99, which rises toward that of the actions. We accept it: a game applies results at its
next tick, so any latency below 50 ms looks alike, and the limit is on p99. A lone request never waits, since its batch is complete.

The estimate steps up by an eighth or down by a seventy-second, instead of averaging. One request that waits 5 s for a dead shard then
moves it by one step.

## Raw socket calls

Go announces each system call to its scheduler in case it blocks. That can wake the monitor thread, which hands the processor to
another thread when a call is slow. A write to a non-blocking socket never blocks, but on loopback it runs the receiver's TCP stack too.
`wire.WrapSocket` makes the same calls with `RawSyscall`, and still waits in the runtime's poller.

| | Standard | Raw |
|---|---|---|
| Real: bots' CPU, µs an action | 85 (83-86) | 63 (62-63) |
| Real: ledger's CPU, µs an action | 326 (319-342) | 325 (317-351) |
| Ticks light: CPU, µs | 113 (101-116) | 112 (105-114) |
| Ticks heavy: CPU, µs | 188 (185-192) | 195 (189-200) |

It gains 26% in the bots and nothing measurable elsewhere. A bot process has one core, where the monitor thread competes with the work;
Ticks has idle processors. It is kept for the bots, and for game servers that give the SDK as little room.

## Decoding without garbage

The generated decoder allocates each nested message and each oneof wrapper. `requestDecoder` walks only the five container messages,
into memory that it reuses, and gives the innermost messages to their generated code. On anything unusual it starts over with the
generated decoder, and a fuzz test requires equal results.

| | Generated | Reused |
|---|---|---|
| `BenchmarkDecodeRequest`, ns a request | 1,059 (1,056-1,105) | 607 (603-610) |
| Bytes and allocations a request | 558 and 11 | 39 and about 1 |
| Ticks heavy: CPU, µs | 228 (216-233) | 195 (189-200) |
| Ticks heavy: allocations a tick | 166 | 6.6 |

The decoder, the compiler and their buffers come from a pool instead of belonging to a connection, because 3,000 sets would each be
cold. A batch's commands share one allocation. A shard's answer is never decoded: the gateway appends the tag, since concatenated
protobuf messages merge, and the SDK reads only the tag and the error unless the caller asks for more.

## Event loops

With a reader and a writer goroutine for each connection, client connections took 31% of the nodes' CPU at 150,000/s. A tick cost
two goroutine wakeups, often with a thread wakeup each, a timer, a read that returned `EAGAIN`, and misses on stacks and buffers.
`internal/eventloop` replaces that with a few epoll loops. `crypto/tls` runs on them unchanged, because it continues a record after a
temporary error.

The figures from here to the failover section come from a crowded 32-core guest, on which consecutive runs differ by 20%. So most are
**paired**: two clusters with their bots run at once on the same 6 + 2 cores. Variants without an effect then differ by about 5% in total CPU.
The workload is `peak --stored-scale 0` without verification. Profile totals leave out the prefaulting of the heap.

Three pairs at `--scale 0.1 --rate 12000`, one binary, loops in both the gateway and the bots:

| | Goroutines | Event loops |
|---|---|---|
| Reading, submitting, delivering and writing, s of profile | 3.40; 3.63; 4.12 | 2.58; 2.95; 2.91 |
| All of the nodes' profile, s | 15.3; 16.9; 13.5 | 13.4; 15.3; 13.0 |
| Bots' CPU, µs an action | 63; 61; 62 | 44; 41; 46 |
| p50, ms | 28; 23; 51 | 29; 26; 41 |
| `BenchmarkLoneCall`, alternating, µs | 100; 76; 104 | 95; 99; 90 |

That is a quarter less, not the half that we aimed for. What remains at the 300,000/s rate of each connection
(`--scale 0.25 --rate 75000`, 14 cores, one run, before prefetching), in µs an action: the kernel's writes 5.5, its reads and epoll 1.4,
TLS and framing 1.9, decoding 2.4, compiling 1.7, the router 1.7, the rest of the loop 2.1, delivering replies 2.3, queries 3.4. A write
costs about 15 µs, over half of it the receiver's TCP stack on loopback. Decoding costs three times what it does in a benchmark,
probably because its code has left the caches since the last cycle.

**Writes were already near one a tick.** The kernel counts 1.1 to 1.3 response segments for each request batch while p50 is below about
23 ms, and 1.5 to 1.9 once batches outlast the linger's limit of 25 ms.

| Change | Its own gain |
|---|---|
| Poll on a 1 ms timer when 32 connections are active, instead of waking for each message | One run each at 15,000/s, not paired: bots 72 to 37 µs an action, nodes 279 to 272. |
| `sendto` and `recvfrom` instead of `write` and `read` | The file layer's own time was 7% of the socket calls in `perf`. Not timed alone. |
| Prefetch the objects of a cycle's connections; free lists inside the slabs | One pair at 12,000/s on 750 connections: the loops' user time fell 21%, while untouched code in them fell 3 to 17%. Bots 49.5 to 45.9 µs. |
| An idle loop waits in the runtime's poller itself, not through a helper goroutine | `BenchmarkLoneCall`: 118, 113 and 122 µs became 95, 99 and 90. |
| The linger estimate disregards the slowest thirty-second of a batch | One run each at 15,000/s, not paired: p50 16.8 to 13.1 ms, p99 46 to 44, with 1.11 and 1.10 writes a batch. |
| Reuse the goroutines of queries | Stack growth was 1.8 µs an action in a node's profile, and below 0.7 in a later one. |
| Reuse the decoded records of a history query | A page of 20 records allocates 12 kB instead of 52. One pair showed no change in CPU. |
| Add to the node's load counters once a batch; decode checkouts and returns in place | Not timed alone. |

**Failed: an inbox for replies** (commit 326d5ca, removed). A reply takes a chain of cache misses in its exchange. With the inbox a shard
only copied it, and the loop prefetched 32 exchanges at a time. In one pair at 30,000/s on 12 + 4 cores, 0.95 s of profile became 0.23 s
in the shards and 0.69 s in the loops.

Also tried, and not kept:

- **Polling every 2.5 ms.** One pair: 2% less CPU in the nodes for 2.3 ms more at p50.
- **Shorter delays at moderate load**, one pair each at `--scale 0.125 --rate 7500`, where the host's noise sets p99. Without any linger,
  p50 fell from 12.8 to 9.5 ms, but that of trades stayed at 15.3 and p99 at 38. The 80th percentile as the estimate, with about 0.2 ms for
  late answers, changed no latency. Polling every 0.4 ms took 0.9 ms off the trades' p50, and p99 was 46 against 40.
- **Reno instead of BBR** on client sockets. One pair: writes took 0.49 s against 0.50.
- **Huge pages for the program's text** (`MADV_COLLAPSE`). In four pairs the nodes' CPU changed by -8, -2, -4 and +6%.
- **Profile-guided optimization of the whole node.** In three pairs the profile's total changed by +1.6, -0.2 and -3.5%.
- **One loop instead of two** at 60,000/s on 8 cores. Two alternating runs each: 111 and 112 µs an action against 111 and 113. The loops
  still take 24 to 30% of the nodes' CPU there, and the kernel's writes alone 10 to 14%, because a batch holds under two actions.

## Not built

- **`io_uring`.** Entering the kernel is about 1% of the system calls' time. The rest is work that it would also do.
- **One pass that decodes and compiles.** It could save about 1.5 µs an action, but every check would exist twice, because HTTP and unary
  gRPC calls arrive decoded.
- **Writing from the goroutine that delivers the last answer.** It saves a wakeup, but that goroutine is a shard's apply queue or a
  peer's reader, and the write would stall every other connection.

## Failover: a design that collapsed

The first SDK (commit 62e3409) had one rule for a paused node and a cut-off one: if no shard answers any call for 400 ms, dial another
node. It passed every small test. In the first full-size run, on a crowded machine, one stall of over 400 ms made all 3,000 clients
reconnect and resend together. Handshakes took 17% of the bots' CPU and 11% of the nodes', the stall grew, and nothing committed for
60 s. The timer also scanned every pending call, which was 29% of the bots' CPU with that backlog.

The rule confused a slow cluster with a bad node. Now:

- After a third of the timeout the client pings. A node answers unless it has heard no peer for 150 ms. Only missing pongs, or more
  than three timeouts of nothing but "unavailable", cause a failover. Slow or overloaded shards never do.
- Each client jitters its timeout, discounts the lateness of its own timer, and abandons the dial if the old node speaks first.
- Retries wait in a heap, and the scan for expired calls runs only when a deadline is due.

One run of `machine-loss` (`--scale 0.03`, 40 s, a crowded machine) then had a longest stall of 650 ms, no unknown outcome and no lost
session. The worst one-second p99 was 338 ms after the kill, 578 ms after the pause and 672 ms after the cut-off, each about the time
that the shards had no leader.

## Overload: an adaptive limit at the gateway

The first budgets were fixed: 64 MiB of interactive requests on each node, about 100,000 of them. On a slow cluster that is seconds of
queue. Callers timed out while the shards still ran their requests, and the backlog itself made each action dearer.

`loadLimiter` sets the budget to 400 ms of the measured throughput, and multiplies it by 0.6 in each 100 ms window in which most actions
took over 100 ms. It ignores a slow minority, which is what one dead shard or one hot book looks like. A stream's guaranteed share became
an equal part of the current limit: 8 KiB for each of 1,000 streams was a long queue by itself.

`overload` at `--scale 0.1` with the ledger on 4 cores, 105,000 actions/s offered for 15 s, one binary, no verification. The ledger
saturates at 30,000 to 40,000/s.

| | Fixed (one run) | Adaptive (three runs) |
|---|---|---|
| Commits a second during the overload, mean | 2,697 | 34,603 (30,332-36,595) |
| The same, worst second | 6 | 27,766 (23,793-29,709) |
| Seconds until p99 is below 100 ms again | 5 | 1 to 2 |
| Peak memory of three nodes, MiB | 9,106 | 4,578 (4,475-4,773) |

An earlier pair of runs at 90,000/s agreed: 10 to 9,500 commits a second against 23,000 to 39,000.

We feared that it would slow the burst after a rack loss. It helps. Two alternating runs each of `rack-loss` at `--scale 0.25`, 20 s,
with the checker passing: players had their items back in 0.62 and 0.65 s against 0.83 and 0.89 s, and the background p99 was 85 and
92 ms against 167 and 225 ms.

It has a cost. It refuses part of a burst that a fixed budget would have queued, and the bots' initial login of all players then ran past
the 1 s timeout of `overload` in two of seven runs. That unmeasured setup now has its own timeout of 60 s.

**Failed: fewer writes under overload** (commit a1768ea, removed). Writes to clients were 13% of the nodes' profile, so refused requests were
made to wait for the next tick's flush, and late answers to linger for a tenth of their age. At 120,000/s offered the ledger committed
40,181/s (34,980-40,870) with both and 40,415/s (38,379-41,155) without, at 122 against 126 µs an action: no difference beyond the noise.

**Failed: a more careful retry budget** (commit 29ff7ae, removed). After a quorum loss, the backlog of retries competes with new calls. So
only answers within 50 ms earned full tokens, a refused retry halved them, and the newest calls were retried first. Two alternating runs
each of `quorum-loss` (`--scale 0.25`, 35 s, six nodes on 6 cores, a 9 s outage) show no clear gain: latency was normal 11 and 10 s
after the return with it, and 13 and 9 s without, and the background p99 was 6.8 and 5.6 s against 8.3 and 5.2 s. In the first seconds
after the return the cluster commits less than the offered 15,000/s with either budget, so on that machine the limit seems to be capacity
while the restarted nodes catch up. The target of 5 s is not met there.
