# Leaving an overload

## Problem

Near its capacity, one stall sent a cluster into an overload that it never left: 300,000 actions/s fell to 230,000 to 260,000
([tail-at-300000.md](../measurements/tail-at-300000.md)). The design of that time is in [overload.md](overload.md).

## Method

A throwaway build counted, in each second, the refusals of each layer, declined handoffs, retransmissions, read barriers, pending transactions, socket writes and the bytes
that followers executed. It also timed a fixed loop. Runs had the small world, on 4 ledger cores at scale 0.17 or on 6 at 0.25, and no checker.

**The guest's speed varied by a factor of two within a minute**, in step with that loop. So throughput is comparable only between variants that alternated each second in one run, or that
ran side by side. I first took a fall from 125,000 to 85,000/s for a regression of the new queue. The two profiles were alike.

## Where the capacity went

At 125,000/s on 6 cores, the old build kept the rate for 20 s while its pending transactions grew from 2,000 to 32,000. Then it fell to about 95,000/s, with up to 335,000 refusals a second.

1. **Read barriers multiplied on popular accounts.** At 90,000/s, a stall of 400 ms left p99 above 1.1 s for the next 17 s, at the full rate and mostly without refusals.
   The head of a long queue was most often a barrier. A barrier stayed queued after an earlier pause had served its reads, and the next parked read logged another.
   Each stops the account for two rounds, in which more reads are parked, so their number never fell.
2. **Long rounds made the same accounts saturate.** The gateway allowed 250 ms of work in flight, so a round took 40 ms. Their transactions waited 2 s, were cancelled and came back.
   They filled the gateway's budget and every delta, and followers executed up to a fifth of the log.
3. **Socket writes doubled**, from 21,000 to 45,000 a second, between a p99 of 50 and 80 ms, because a batch's answers were further apart than the longest linger.
4. **Three layers refused**, and the leader's own pause counted as its peers' delay.

Declined handoffs (under 0.5% of the actions) and retransmissions (under 100 a second) were not the cause. Searches for old request IDs took about 1% of the CPU.

## Kept

| Change | Its own effect |
|---|---|
| One barrier for each account (b4c6892) | In seconds with about 1,400 entries, p99 was 135 ms at 125,000/s; before, 130 to 1,700 ms at 90,000/s. By itself it did not prevent the fall beyond saturation. |
| Requests wait in the gateway behind a concurrency limit (29aac52) | The table below. |
| Answers wait for their whole batch on a saturated node (the same commit) | Alternating at 62,000/s on 4 cores, with 60 ms: writes 27,600 to 12,400 a second, CPU -2%, p99 about 25 ms worse. Hence 40 ms. |
| Leaders refuse after 500 ms instead of 100, and a busy tick counts at most 100 ms (a282922) | Not timed alone. With the others, stalls of 100 and 200 ms at 70,000/s on 6 cores caused no refusal, and p99 was at its earlier level in the next second, once in the second after. The old build refused 107 calls in its run, and recovered about as fast. |
| A limit of orders in flight for each book (29aac52, a2ca8ba) | Below. |

`peak` at 50,000/s on 4 cores, with three times that for 6 s. Two runs of each, alternating:

| | Before | After |
|---|---|---|
| Most pending transactions | 23,647; 18,316 | 5,139; 4,575 |
| Cancelled or refused attempts | 40,326; 27,730 | 150; 1 |
| Refusals by leaders' queues | 16,538; 40,731 | 0; 0 |
| Refusals by gateways, millions | 3.2; 2.7 | 2.4; 2.5 |
| Log executed by followers, MB | 25; 12 | 8; 7 |
| Committed/s | 66,000; 65,600 | 62,600; 61,500 |

**That shows no gain in throughput.** The host was slower in the later column's runs: before the step their p99 was 84 to 1,786 ms, against 28 to 182. Side by side on 2 cores each, both builds committed
the same within 1%, twice. What changed is that throughput no longer decays: in 30 s of backlog it followed only the host's speed, the profile was that of a normal run with fewer writes, and a cluster
that had a p99 of 400 to 660 ms at 48,000/s committed 50,000 to 72,000/s.

## The size of the concurrency limit

Alternating, with 135,000/s offered to 4 cores. Thousands of commits a second in two runs:

| KiB for each processor | 640 | 1,280 | 2,560 | 5,120 |
|---|---|---|---|---|
| Committed | 66; 57 | 65; 64 | 78; 74 | 84 |
| Refusals by shards, a second | 0 | 0 | 10 to 120 | 460 |

I had expected short rounds to cost nothing. They leave processors idle during the disk's writes. 2,048 KiB is just below where the shards begin to refuse.
The limit is a constant for each processor because a short delay times the measured throughput would shrink without end on a disk slower than that delay.

## A hot book

`market-crash` with 225,000 sells/s offered to 4 cores, and a background of 15,000/s. One run each:

| | Sells committed/s | Background |
|---|---|---|
| Before | 63,000 | Over 1% unanswered after 5 s |
| 256 orders for each processor | 24,000 | p99 125 ms |
| 768, on a faster host | 86,000 | p99 97 ms |

The ledger was short of CPU in these runs. A book whose own thread saturates on a larger machine was not measured.

## Open problems

- With a backlog of over 2.5 s, a refused call starts again at the queue's end, so the slowest 1% wait until the backlog is gone.
- A multi-account read still stops a popular account for several rounds.
- One bot process saturates near 75,000 actions/s, and sooner when most calls time out.

## Two faults of the queue

| Fault | How it showed | Change |
|---|---|---|
| Requests that all wait for one slow shard or archive filled the limit, and with no answer it never rose | `TestNoQueryWaitsForAnother` failed on two processors. It was first given eight (bc3f796), which hid the fault | A window without an answer admits a sixteenth more, and the test is restored (8d77c3e) |
| Queued requests took every free slot, so unary calls were refused | `old3` and `power5` in [power-loss.md](../measurements/power-loss.md) | Unary calls together may exceed the adaptive limit by a quarter (a3ac63c) |

Neither change was timed by itself.
