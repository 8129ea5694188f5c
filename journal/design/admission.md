# One admission controller

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

This replaces the gateway's part of [overload.md](overload.md) and [metastable-overload.md](metastable-overload.md).

## Problem

The gateway had three controllers (load, concurrency, deferred), a limiter for books, three queues and two tables of budgets. Their thresholds were
latencies of 30 and 100 ms, tuned on loopback.

- Between machines, 30 ms is the normal latency. An outage's backlog drained at 20,000/s on idle machines.
- Books shared counters modulo 1021 in the gateway and modulo 1024 on the leader, and one queue. An order for an idle book waited 2.5 s and was refused.
- Responses were bounded for each connection only, and one reader could take all 32 feeds.
- Six mechanisms could be disabled without a failing test.

## Design

[architecture.md](../../docs/architecture.md#overload) describes it. The reasons:

- **A delay above the base, not a multiple of it.** On loopback the base is 5 ms, and full throughput needs about 100 ms of work in flight.
- **The limit starts from the cost in flight.** `rate * target` would count the calls of a stalled shard as congestion.
- **Sharing by a sum** of what the node, the credential, the connection and the key hold. A hierarchy of round-robin queues would make a light caller wait
  for a round of 3,000 connections, and a hot book spans all of them. With the sum, a light caller does not enter the queue.
- **A count-min sketch for keys**, used only above half of the limit. An exact table needs a lock for each request.
- **The leader keeps its rules.** A limit that ignores a slow minority cannot protect one slow shard, and many gateways together can fill one book.
  Its counter for books is now exact.

## What failed

These are simulated runs of package `overload`, with two gateways.

| Variant | Result | Change |
|---|---|---|
| The whole error is corrected in each window, and the latency at the minimum limit becomes the base | At three times the capacity, the p90 of the wait in the cluster reached 400 ms on a base of 5 ms | A gain of a quarter near the target. At the minimum, the target rises only to 1.25 times the latency. |
| Half of that latency becomes the base, also at the start | On a base of 200 ms, calls waited 2.5 s below capacity | The first 16 windows count as they are |
| An allowance of the base plus 60 ms | A gateway that was 3 ms further away got 40,800 of 50,000 calls/s | The larger of the base and 80 ms, tested with many connections: 25,100 and 24,900 |
| The capped mean raises the base | A step from 5 to 200 ms left the target at the latency, and 19,300 of 25,000 calls/s | That rule uses the full mean |
| A sixteenth of a response counts toward the limit | One read of 20 MiB blocked a node of one processor | Removed |

A backlog that needs 15.0 s at the spare capacity takes 15.0, 15.1 and 17.9 s at bases of 5, 30 and 200 ms. New calls then have a p99 of 27, 77 and 440 ms.
Each of the entries of `testdata/mutations.yaml`, then 53 and now 70, disables one rule, and fails its test. Five survived at first, and got stricter tests.

## On real processes

**The 32-core guest had a load average of 40 to 200 from other work, so single figures can be off by a factor of two.** Runs had `--stored-scale 0` and no checker.
*Before* is the commit before this change, and *side by side* means at the same time on the same cores.

Sixty connections of a reader each send 200 reads of 1 MiB and read nothing, beside `peak --scale 0.03` on three nodes with `--memory-limit 1GiB`. One run each:

| Build | Accounts read | Players' worst p99 of a second around it, ms | Largest node, MiB |
|---|---|---|---|
| First release | 24; 1 | 5,111; 468 | 1,467; 990 |
| A reservation of the expected size | 24; 1 | 158; 643 | 1,126; 1,053 |
| Four times that | 24; 1 | 90; 47 | 952; 1,052 |

| Run | Before | After |
|---|---|---|
| `peak`, 25,000/s, `--round-trip 40ms`, side by side: p50 and p99, ms; CPU, µs an action | 176, 313; 162 | 170, 319; 162 |
| The same with a busier guest | 324, 2,195; 111 | 336, 897; 120 |
| `cluster-restart`, scale 0.15, `--round-trip 8ms`, side by side: longest p99 of a second, s | 8.5 | 7.0 |
| `quorum-loss` for 15 s, scale 0.25: commits/s in the drain; p99 of new calls in its seconds, ms | | up to 80,000; 51, 38, 42 |

`overload --scale 0.25 --rate 26000 --duration 30s` offers 78,000/s to 4 cores. The rate is the maximum that an earlier, quieter search found. Runs alternated:

| Build | Thousands of commits a second, in three pairs | Normal again after |
|---|---|---|
| First release | 66; 68; 48 | 1 s |
| This design (the first two with an allowance of the base plus 60 ms) | 51; 55; 29 | 1 s |

Two later pairs also had the SDK's routing: the first release committed 49 and 58, and this design 51 and 39. In the last run nothing committed for 15 s while the whole guest was
out of memory, so its figure covers the 12 s before that.

**At saturation this design commits less**: up to 40% in these pairs, and 10 to 30% side by side on starved cores. Known causes:

- A queued request is decoded twice and queued singly. That path took 7.0 of 43 CPU seconds in a profile, against 4.5 of 47. [It is now cheaper](../measurements/one-machine-regression.md).
- The rule that held answers for 40 ms on a saturated node went with the load limiter.

[saturation.md](../measurements/saturation.md) continues this. A minimum limit 3.5 times as large was worse side by side: 5,900 and 6,800 commits/s against 9,000 and 7,900, because calls then passed their timeout of 1 s.

## Open problems

- A flood that slows every shard adds the allowed 80 ms to everyone's latency. Sharing removes only the wait in the gateway.
- If the base latency rises to within a tenth of the old target, the limit grows slowly until the load dips.
- The response to a unary gRPC call is not counted once the gRPC library has taken it.
