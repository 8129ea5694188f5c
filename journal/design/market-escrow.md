# Market escrow and settlement

## Problem

A fill changes the book, the taker and a maker, usually on three shards, and the makers are known only after matching. One book must take 25,000 sells/s in a crash, with a goal of 500,000/s, and a failed shard must not stall it.

## Where a resting order's goods live

Only option C was built. The figures for A and B are estimates from a consensus round of about 4 ms between machines.

| Option | Consequence |
|---|---|
| A. Goods stay reserved in the maker's account, and each fill is a transaction with the maker's shard. | The footprint is unknown until matching, so the book is held for at least two rounds per order: about 125 orders/s. A dead shard that owns the best price stops the book. |
| B. Escrow in the book, and one credit message per fill. | The book never waits, but value is in a channel, where no read or audit finds it. A wallet that would overflow needs a return path. Traffic grows with the fills. |
| C. Escrow in the book, makers' proceeds in payable rows, and batched settlement transactions. | Value is always in exactly one row. Fills of one account coalesce. A maker's wallet lags by one settlement. |

With C, matching only adds to a payable and a settlement subtracts exactly its own amounts, so they need no lock. One settlement per destination is in flight, with at most 256 accounts and 1,000 operations. At 5 ms each, that bounds a destination to about 50,000 accounts or 200,000 closed orders a second (estimated).

## Keeping payables visible

`ListOrders` finds books through the account's order index, so the index must name a book for as long as that book owes the account anything.

- A filled or expired order stays in the index until the settlement that carries all its proceeds. That notice cannot overtake the placement's outcome, because both use one FIFO channel and the outcome was sent first.
- A cancellation removes its order at once, and deferred proceeds may have no order. A marker entry, order ID 0, covers these.
- The marker was first specified as a flag. That was wrong in two ways. A settlement built before a cancellation and committed after it cleared the new marker. And a full wallet took the notice but not the money, which left no entry. The marker is now a counter that both sides increment and that a settlement decrements by the count that it saw. The property test checks the invariant as it runs.

## A settlement that overtakes its order

The first version assumed that the notice of a closed order follows the outcome of its placement, because both use one FIFO channel. A split breaks that. The book's shard keeps no fragment of an order that it has decided, so it can split with the outcome still in its outbox. The new shard then fills the order and settles on its own channel. The account deleted an index entry that did not exist yet, and the late outcome added it for ever: `read` listed a closed order. No money or item was affected. This was found by reading; the simulator's splits had not shown it.

Delaying the split until the outbox is empty was rejected, because a busy book's outbox never is. Instead a settlement waits if the entry that it removes is missing while the account has an undecided order.

## Rows and checkpoints

| Option | Why or why not |
|---|---|
| One value per book | A million orders are about 25 MB per checkpoint, whatever changed. |
| Pages of the in-memory pool | Fewer rows, but the layout depends on each replica's restart history, so replicas' rows cannot be compared. |
| One row per order, keyed by a sequence number (chosen) | Key order is time priority, so loading is appending. A key is never reused, so a checkpoint never sets and deletes the same one. |

Three bits per record (changed, unwritten, stored) give copy-on-write checkpoints. An order that rests and is settled between two checkpoints writes nothing: the hot book writes 0.04 rows per order, and the deep book, whose fills hit stored orders, 0.56. A step of 4,096 rows took up to 2 to 4.6 ms, so it is now 2,048.

## Speed

`go test ./internal/market -run '^$' -bench 'Orders|Cancel' -benchtime 1500000x`, on one thread of an AMD EPYC guest that other jobs were using (load average 8 on 32 cores). There are a million resting orders, 100,000 accounts chosen uniformly, and settlement and checkpoints are included. Three alternating runs each, median and range, in µs:

| Benchmark | Go maps | `hashIndex` |
|---|---|---|
| Hot book: per order | 1.49 (1.40 to 1.62) | 1.26 (0.82 to 1.36) |
| Deep book: per order | 2.05 (1.43 to 2.07) | 1.77 (1.62 to 1.95) |
| 1,000 books, uniform: per order | 5.53 (5.43 to 6.08) | 5.07 (5.06 to 5.56) |
| Random cancellation plus a placement | 4.75 (4.42 to 4.86) | 4.20 (3.91 to 4.57) |

The profile of the first version had about a third of its time in map probes, so the guess was that a flat table would gain nearly that much. It gained 8 to 15%, and lost one of the twelve pairs. On a quieter machine the map version had measured 0.96 µs on the hot book, so the noise is larger than the gain.

The time is cache and TLB misses, not instructions. A resting order touches the trader's index slot, the trader, the last orders of its two lists and its own index slot, and the first of these form a dependent chain. The target of 0.5 µs is not met. Not tried: prefetching those records for a whole log entry before executing it, and huge pages for the pools.

Single runs of the other paths: an order with 20,000 fills takes 16 to 19 ms, a depth read of 10 levels 0.3 µs, and loading a million orders 1.4 s (1.9 s with Go maps). The last is why only books of up to 8,192 orders are evicted.
