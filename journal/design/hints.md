# Hints, and reads that go first

## Problem

The limit on the p99 applies to all reads together, and three kinds of 1 to 4% each took more round trips than a wallet's two. The read of a trade's two parties took eight, because it
came in the trade's batch, met its reservation and took the ordered path. [one-round-commit.md](one-round-commit.md) had built two remedies that were never released. Both are now on main.

## Measurements

Median round trips in `meridian bench peak --scale 0.02 --stored-scale 0 --round-trip 40ms --duration 12s`, one run each on a busy machine, with the checker. A wallet took 2.1 and a trade 4.1 in all three.

| Call | Before | Hints | And reads go first |
|---|---|---|---|
| `get_item` | 3.5 | 3.1 | 3.1 |
| `list_orders` | 4.1 | 3.1 | 3.1 |
| Both parties of a trade | 8.2 | 8.2 | 5.1 |
| p99 of all reads, ms | 248 | 245 | 168 |

So only the second change moves the p99.

## Hints

The first of a query's two reads only says where to look, so the leader answers it from its committed state without a confirmation. `list_orders` then reads the index again, together with the books, and
repeats those if the index has changed. `get_item` confirms the owner as before, and asks again with a confirmation if the hint shows no item or a deleted one.

The cost is one more read of an order index for each `list_orders`. It was not timed. The mark is the command's `Flag`, which no read or query used, so an earlier release confirms a hint like any read and no version is needed.

## Reads go first

The leader puts a read of two accounts before its actor's waiting transactions on the same two. The transaction then ignores the read's holds, from entry version 6 on: one shard decides both in the order of their
channel, and the outcomes return in that order, so the read ends before the transaction changes anything.

Two things differ from the first version. The leader compares the accounts instead of their shards, so the proposer needs no slot map. And the shard remembers transaction IDs instead of fragments, because a read can now be cancelled, and its
fragment reused, within the entry. The read still takes one round trip more than the trade, since its coordinator [logs the outcome](../bugs/cancellable-reads.md) before it answers.

The simulator's clients now send such pairs. In 400 seeds with faults, replicas passed a read 7,033 times, with no violation.
