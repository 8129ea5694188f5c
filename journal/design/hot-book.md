# 250,000 sells a second on one book

## Problem

`hot-book` had committed 150,000 sells/s by itself, and `market-crash` 25,000 beside `peak`. The target is 250,000 beside `peak`, within 50 ms. That is `hot-book-with-peak`: with the bids, 335,000 actions/s.

One book cannot be split, so its leader has 3.6 µs for each order, less the twelfth of all other work that its shard also has. At 3ff4562 it took about 4.5 µs, and a
[replay](output-stage.md#method) of its log 2.7.

## The book's serial path

| change | its own effect, on a shared Xeon guest |
|---|---|
| [Sending on a second queue](output-stage.md) | It was 17% of the leader's path |
| An order that follows another on the same book prefetches nothing, and a settlement each account once | Prefetching was 14% of the replay, for records that were already cached; 2% afterwards |
| Payables and reports are hashed from their fields, instead of from their encoding | Sealing a change was 9% of the replay; 7% afterwards |
| The last two together, median of five replays side by side | 2.68 to 2.12 µs an order |

With the tuning of the state machine as well, three replays took 1.5 to 1.7 µs. The profile is flat: matching 26%, history 19%, the lookahead with decoding 14%, and the response 7%.

## The limit is now the machine

The first runs on a quiet 32-core EPYC guest, under the profiler and before most of that tuning, committed 284,000 to 307,000 actions/s of the 335,000, with a p99 of seconds. Applying was 70% of the profile. Every
sell is executed six times, on the replicas of its seller's shard and of the book's, and the sellers' side costs more than the book's.

In a local run at 220,000 sells/s, with a quarter of `peak`, the book's leader was 58% busy. The planner then split a shard for its load, which stalled calls for 142 ms, and p99 was 61 ms. A later one at 250,000, while
the shared machine's load average rose from 41 to 82, committed only 96,000 sells/s and split twice.

**The target is not met**, and the highest rate within 50 ms has not been measured on a quiet machine.

## The tail

In local runs, the largest stage of the slowest 1% was `channel`, with 17 ms. That stage includes a wait for a reservation. A sell holds its stack for two consensus rounds, and each seller sells five
times a second from one stack, so several percent of the sells should wait for another. This was inferred, not traced. Reserving a quantity of a stack, as for money, would remove that wait. It is a new rule of the state machine, and was not built.

## A later run

One run of `hot-book-with-peak` for 10 s, on a 32-core guest that lost 1 to 3 cores to steal, committed 268,000 actions/s at 71 µs, of which 189,000 were sells. The nodes' cores had 5 to 7 of 24 idle. Apart from admission, the largest stages were
`channel` with 65 ms and the second shard's execution, apply queue and proposer with 55 together. So in that run the book's shard was the limit, and not the machine.
