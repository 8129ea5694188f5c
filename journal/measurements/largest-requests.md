# How long the largest requests hold a shard

These figures belong to [the work budget](../design/work-budget.md). They are from 10 cores of a shared Xeon guest. Times are in ms.

## In the state machine

```sh
go test ./internal/ledger/shard -run '^$' -bench LargestRequests -benchtime 1x
```

A batch is 1,000 requests in one entry, or the entry's 512 KiB, or what a million resting orders allow. The time is the longest entry, with the encoding of records and responses, and with all state resident.
Each figure is one run; a second differed by up to a factor of 2.4. Both versions have the faster lease commands: 98d9846c took about 16 ms for one. Under version 8, what the budget refuses runs later with a reservation.

| Request | One | Batch size | Batch, entry version 7 | Batch, entry version 8 |
|---|---|---|---|---|
| Extension or return of 100,000 items | 7.0 | 1,000 | 6,513 | 15 |
| Checkout of 100,000 items | 8.1 | 1,000 | 6,722 | 13 |
| The same, rejected with code 415 | 3.6 | 1,000 | 2,828 | 17 |
| Move of 20,000 items | 50 | 1,000 | 76 | 18 |
| The same, rejected for its payment | 11 | 1,000 | 141 | 22 |
| Order with 20,000 fills of one maker | 16 | 50 | 645 | 18 |
| The same of 20,000 makers, with their settlements | 24 | 50 | 1,890 | 30 |
| Rejected `fill_or_kill`, over 20,000 orders | 1.2 | 1,000 | 564 | 82 |
| Cancellation of 20,000 orders | 14 | 50 | 600 | 16 |
| Read of 1,000 items | 0.3 | 1,000 | 64 | 20 |
| Filtered read that skips 8,000 items | 0.2 | 1,000 | 198 | 44 |
| Read of 20 accounts with 20,000 items | 2.2 | 1,000 | 96 | 19 |
| Read of 256 accounts | 0.9 | 161 | 67 | 50 |
| Read of 100,000 wallets | 13 | 1,000 | 3,322 | 14 |
| Read of an order index of 20,000 | 1.5 | 1,000 | 603 | 14 |
| Read of 20,000 orders in a book | 3.3 | 1,000 | 1,242 | 15 |
| Best prices of 4,096 markets | 1.5 | 1,000 | 340 | 13 |
| Best prices over 100,000 empty books | 4.8 | 1,000 | 776 | 14 |
| 1,000 payments to 256 accounts † | 0.6 | 76 | 39 | 39 |
| 1,000 mints † | 0.5 | 129 | 73 | 66 |
| Import of 20,000 items † | 3.5 | 6 | 32 | 31 |
| Checkout with `all_items` † | 0.05 | 1,000 | 1.3 | 0.8 |
| Freeze with 20,000 orders † | 25 | 50 | 36 | 42 |
| Open of a session † | 0.03 | 1,000 | 1.2 | 2.1 |

† is not charged. Its cost follows its bytes, or is constant, or has a bound for each entry already. In the batch of checkouts, those after the first refusal are rejected at once for their `replace_epoch`.

## What other credentials wait

Three nodes with three processors each, and three shards. One credential sends one batch of 1,000 requests. Others send a mint, a renewal and a read of 1,000 items to the same shard, each 5 ms after the last.
The table has the longest wait of the mint or the renewal, for each run.

| Batch | 98d9846c | With the budget |
|---|---|---|
| Extensions and returns of 99,995 items | 15,836 | 30; 62; 35 |
| Rejected `fill_or_kill` | 597 | 57; 50 |
| Rejected moves of 19,999 items | 114 | 58; 50 |
| Rejected moves of 2,000 items | 159 | 38; 45 |
| Best prices over 50,000 empty books | 330 | 15; 15 |
| Reads of 20,000 orders | 52 | 23; 17 |
| `list_orders` of 20,000 | 273 | 81; 57; 40 |
| Reads of 256 accounts | 109; 108, in a build that did not charge them | 40; 52; 53 |
| 250 transactions of 1,000 mints | | 56; 53 |
| 250 transactions with 7,500 related accounts | | 23; 34 |

The read of 1,000 items, which needs the budget itself, always succeeded. It waited at most 83 ms, except for 143 ms in one run beside `list_orders`.
The flood pays: its `fill_or_kill` orders took 1.5 s instead of 0.7, and its reads of best prices 1.0 s instead of 0.3. Of the lease commands about 300 committed within their timeout, and the others got code 201.

## Ordinary loads

The budget and [the queue rules](../design/account-queues.md) together, against the commit before them. Runs alternate, and have `--stored-scale 0 --skip-verification` and 6 to 10 s. The figures are thousands of commits a second, and CPU in µs for each.
No call ended with code 201. A separate run of `contended --scale 0.5` passed the checker, with 1.8 million calls.

| Load | Before | After |
|---|---|---|
| `contended --scale 0.3 --rate 60000` | 81.7, 81.8, 81.6; CPU 60, 60, 55 | 81.8, 81.9, 81.6; CPU 58, 61, 58 |
| `hot-wallet --rate 200000` | 200, 200, 200; CPU 29, 28, 29 | 200, 200, 196; CPU 26, 27, 31 |
| `peak --scale 0.3 --rate 40000` | CPU 88, 80, 93 | CPU 84, 97, 90 |
| `hot-book --rate 200000`, saturated, with a preview of every order | 197, 185, 184, 164, 171, 182, 169 | 131, 110, 159, 123, 169, 150, 130 |
| The same, without the preview of orders of up to 48 units (bdba1b63) | 144, 149, 146, 131 | 145, 172, 167, 164, 175 |
| `hot-book --rate 400000` on 32 cores of another host, with every preview | 179, 339, 390 | 204, 264, 349 |
| The same, without those previews | 316, 376, 371, 341 | 330, 375, 370, 321 |

The first version thus seemed to slow a saturated book. Builds without the gateway's sink, or without the queue rules, were no faster. The preview was under 1% of the nodes' profiles, but runs on the book's one core.
The evidence is weak: one binary gave 155 to 220 in three further runs on the shared machine, and the other host withheld CPU time in most runs.

## What is not bounded

- One request is never divided. A read of an account's wallets, or of best prices over empty books, grows with that state: 13 ms for 100,000 wallets.
- The counts ignore whether a row is resident, so they do not cover reads from disk. That was not measured.
- Publishing a catalog of 1 MiB, an amendment that fills, and history queries, which run off the apply queue, were not measured.
