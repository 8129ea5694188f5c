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
account is used.

## Does it find anything?

The first run against the real ledger passed, which proves nothing about a checker. Hence the 39 corruptions of
`corruption_test.go`. Most assert that exactly one promise is reported, so each check is shown to work by itself. Six more cases
must pass, among them commuting deposits and a stale read within the clock error.

The benchmark's bots avoid conflicts: 914 of 2.4 million actions were rejected, all with one code. That leaves most guards of both
the ledger and the model unused, so `random_traffic_test.go` seeks conflicts instead. It provokes every 3xx and 4xx code but 415.

It has found no violation in the ledger so far: in six longer runs of that traffic on 3 and 5 replicas, in nine benchmark workloads at
6,000 actions/s, and in one `machine-loss` at full size. That run was overloaded by other work on the machine, so it also covered 1.4
million unknown outcomes and their resolution. Its check took 94 s, beside the audit; the goal of well under a minute is not shown.

## Fitting a long run on a small machine

On an 8-core machine with 32 GiB, 9 million actions took 27 GB and over 3 minutes, much of it in garbage collection. The next runs
needed 36 million actions over 2 billion items. These changes went in together, so only the gains stated here were measured alone.

| Change | Why |
|---|---|
| Fetch imports with `ListHistory`, only for the accounts that the records name, and let the feed skip the rest | The cost no longer depends on the size of the world. Accounts are replayed independently, so others can simply be left out. It gives up the uniqueness check of the unread imports' IDs, which the audit covers. |
| A sorted slice of (container, item) pairs instead of a map of slices, and pages that grow by an eighth | Fewer objects for the collector to trace, and less spare capacity. |
| Keep a history entry only if a recorded page could cover it | A busy account kept all its entries for the sake of one page of 20. |
| An open-addressing table of 4-byte indexes for request IDs | 8 bytes a request instead of a measured 59 in a map. |
| Queues in proportion to the cores | Every collection scans the decoded steps in flight. |
| A heap limit of three quarters of the available memory | Most of the heap has no pointers, yet it doubled the collector's goal. |
| Records in zstd blocks of 64 KiB, read in place through a cache | 1,531 MB became 675 MB. Decompression takes 11% of the CPU, because each of five passes repeats it. |

Afterwards 1.9 million actions and as many reads needed 1.5 GB of live heap, with 4% of the CPU in background collection. From the
heap profile, 36 million actions should need about 14 GB. That is an extrapolation.

Slices of the feed do not pay on 8 cores, so such a machine uses one feed. Three alternating runs of each:

| Feeds | Time | Ledger CPU |
|---|---|---|
| Five, over slices | 17.7, 19.2, 18.2 s | 55, 53, 59 s |
| One | 17.5, 16.9, 18.3 s | 33, 35, 35 s |

Streaming the records in time windows, with no table of all calls, was not built. A retry or a `ResolveRequest` may come at any time
after its request, so the windows would need that table anyway.
