# Fills in the maker's history

## Problem

An account's history showed a settlement's amount, with no order, price, quantity or fee. Those were only in the book's history, which has up to 25,000 records a second and no
index by account. A player who had been offline could not learn what had sold.

## Options

Only the last was built here.

| Option | Result |
|---|---|
| Index the book's `ORDER_FILLED` by maker | An account's history would need every book's shard, and would no longer be linearizable |
| Name the orders only in notifications, as the unreleased `8eb307d` did | Nothing for an offline player. Its list was cut at 256 for an account, and stored in the payable's row, which each checkpoint rewrote whole |
| Name an order with the first of its proceeds, as that commit did | Both shards derive from the accepted money which orders it pays. Seed 22846 had shown a sale without money at a full wallet, and the fix took two exceptions to the order, in the ledger and the checker |
| **A report of its own, carried by the next settlement** | Each fill is stored once, in order. A report says that the order traded, and other effects say what was delivered |

A report is a 64-byte record in the book's pool, with a row of its own, so a checkpoint writes only those that changed, and none for a report that was settled in between. Consecutive fills of one order at one price add
to one report, and a settlement subtracts what it carried, as it does from a payable. The reports for an unavailable shard therefore grow with the orders, and not with the fills.

The price is that a report and its proceeds are not always in one record: at a full wallet the money comes later, and beyond 1,000 reports the reports do. A report has neither the taker nor the time of the fill.

## Cost

`go test ./internal/ledger/market -bench Orders/HotBook -benchtime 2000000x` includes settlements and checkpoints. Three alternating runs on a busy machine:

| Commit | ns an order | Bytes allocated | Rows written |
|---|---|---|---|
| Before | 725, 724, 695 | 0 | 0.031 |
| 6b80aae | 825, 865, 861 | 18 | 0.031 |

That is about 0.14 µs an order, or 0.35% of the hot book's core at 25,000 a second. In a profile of `market-crash --scale 0.1`, the functions of reports had 0.2% of the nodes' samples.

## Checks

The checker keeps each book's unreported fills. A report must be the sum of an account's oldest ones, and a settlement that empties a payable must leave none whose proceeds it has delivered. Three planted
bugs were caught within 25 seeds. Entries before version 5 report nothing, so the stored data of the earlier releases replays unchanged.
