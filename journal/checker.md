# The checker

## Problem

Every benchmark run and every simulator seed needs a verdict on the five promises. A full-load run is 7 million actions and as
many reads, over a world of 200 million items, and the run waits for the verdict. The checker must not inherit the ledger's
mistakes, so it was written from the `.proto` comments, the docs and the SDK, without reading the implementation.

## Options

| Option | Verdict |
|---|---|
| Search for a linearization, as Porcupine does | Not built. The search is exponential in the number of concurrent calls, about 1,000 here, and transactions across accounts prevent partitioning by key. |
| Infer the order from what was read, as Elle does | Not built. It needs writes whose order can be recovered from values, such as list appends. Balances and order books do not have that. |
| Take the history's order as a claim, and verify it | Chosen. It is linear. A wrong claim can only cause a false alarm, never a false pass: a pass exhibits a valid order. |

## Running one serial order on all cores

The whole check costs 24 to 27 µs of CPU for each transaction or read, so one goroutine would need about 7 minutes for a full run.
Scheduling whole transactions by their dependencies was rejected on paper, because hot books and corporation wallets chain them.

A transaction's record holds everything that passes between its accounts. So each account and book is replayed alone, by the
partition that owns it. The sender's partition predicts the effects of an arrival, since only it knows the item; the receiver's
applies them. For an order, the book's partition predicts the result, and the actor's partition predicts its effects from that
result. No partition waits for another. The price is code 415: its limit counts the items of all accounts together, so it is
accepted without a check.

Each transaction is checked twice. Its request runs on an overlay and must give the recorded effects. Then the recorded effects
are applied. The second step alone verifies ownership, conservation and fencing when no record holds the request, and it keeps the
model close to the ledger after a violation, so that one bug is not reported a million times.

The API does not order the effects of different accounts, nor say whether two equal payments are one effect or two. Lists are
therefore compared by a sum of hashes in which money enters linearly. The same sum checks that each transfer balances.

## Real-time order

Comparing timestamps with real time directly would give false alarms. Two shards' clocks are unrelated, and a participant learns
a decision after the client does. Even conflicts by account are too coarse. Three valid executions, found on paper:

- A wallet read has an earlier timestamp than an acknowledged transaction that changes only that account's items.
- Two debits that both fit commit with timestamps opposite to their real order.
- A rejection for lack of funds sorts before an acknowledged credit that would not have covered it.

So the resources are as fine as the real dependencies: an item in an account, an account's wallets (where changes commute with
each other but not with reads), its listing, its lease, a claim, a book. A lack of funds is checked by amount instead.

No graph is stored. Real-time precedence is an interval order, so any cycle can be shortened to one with a single real-time edge.
One pass in serial order carries the latest invoke time along dependencies, and compares it with each return time. A bound is
dropped once no later step returned before it. This stage is sequential; it and the table's pruning take 1.4 s of the 145 s of CPU below.

## Speed

`peak --scale 0.25 --rate 60000 --duration 40s`: 3.5 million transactions (0.8 million of them imports) and 2.7 million reads.
All runs shared a 32-core machine at a load average of 45 to 60, so they are noisy and show only large effects.

| Change | Replay phase | Whole check | CPU |
|---|---|---|---|
| One feed | 20.1 s | 33.3 s, with cold accounts | 146 s |
| Eight feeds over slices of time, each buffering 256 batches | 14.6, 20.4, 20.4 s | 19.4, 27.3, 27.1 s | 157 to 168 s |
| Buffering 4,096 batches | 10.5, 26.3 s | 17.0, 33.0 s | 161 to 169 s |

With one feed, decoding alone took 10 s of one core, which at full size would be most of a minute. The first sliced version
gained little. The guess that a batch is about 1 MiB was wrong: a block profile showed the readers waiting 12.8 s on full
buffers, so the slices were read almost one at a time. With the larger buffer that wait is gone. Slices raised peak memory from 6.0 to
8.1 GB, mapped records included.

A sliced feed asks each stream for its own present, so it would never end on a ledger that commits faster than the checker reads.
The slice after the last recorded action is therefore unbounded.

The remaining CPU is a quarter decoding of records, and the rest mostly cache misses in the model. Imports stay encoded until an
account is used, and with complete records those of unnamed accounts are dropped after their IDs are noted.

## Does it find anything?

The first run against the real ledger passed, which proves nothing about a checker. Hence the 39 corruptions of
`corruption_test.go`. Most assert that exactly one promise is reported, so each check is shown to work by itself. Six more cases
must pass, among them commuting deposits and a stale read within the clock error.

The benchmark's bots avoid conflicts: 914 of 2.4 million actions were rejected, all with one code. That leaves most guards of both
the ledger and the model unused, so `random_traffic_test.go` seeks conflicts instead. It provokes every 3xx and 4xx code but 415.
