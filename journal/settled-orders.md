# Which settlement names an order

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it.

## Problem

At 2a89d93, simulator seed 22846 failed: the notification of a `.settlement` delivered 46 money and named no order. The recorded notifications show why.

| time | settlement | lease epoch | effects | `settled_orders` |
|---|---|---|---|---|
| 22.64 s | The wallet is full and accepts nothing. The history has no record | 5 | none | the sale of 2 at 23 |
| 23.59 s | The retry | 6, another session | 46 money | none |

A book attached its whole report to a settlement and subtracted it at the commit, whatever the wallet accepted. A game server thus heard of a sale that had paid
nothing, and later got money without a cause. The checker skipped the first notification, because a fill whose fee takes all its value also has no effect.

The same kind of fault had a second path, found by reading: a settlement that reached 1,000 operations within one account's container deliveries named the orders of all of them.

## Options

The first three were rejected on paper and not built.

| option | result |
|---|---|
| Let the checker count the notification without effects | It hides the fault: `settled_orders` promises the orders "whose proceeds it delivers" |
| Keep the whole report until all money is accepted | Goods and partial payments arrive without their orders for as long as the wallet is full |
| Name an order in each settlement that pays a part of it | A program that adds up fills counts it twice |
| **Name an order once, with the first of its proceeds** | Chosen |

Accepted money pays first for what the report does not list, and then for the orders, oldest first. The account's shard and the book derive the same
orders from the operation and the accepted money (`findFirstUnpaid`), so no message or row changes. If the wallet accepts everything, the account's shard copies the
encoded report as before. A report whose container deliveries do not fit waits for the next settlement.

Two costs remain. The goods of a later fill or expiry can be named before an earlier sale whose money waits. And goods that no single settlement can hold
(1,000 containers, or more than 2^63 - 1 units) are all named by the first, since a report does not know an order's container.

## The checker

The rule that failed was right and stays. A new one rejects an order that is named without any of its kind of proceeds, also in a notification without effects. With
only that change, seed 22846 at 2a89d93 fails at the cause, 22.64 s. The rule of order has one exception for the first cost above: an event that is paid in money may
be named after a later one that is paid in goods, only in a later settlement, and only if money stayed payable.

## Confirmation

- `TestFillIsNamedWhenAFullWalletAcceptsItsMoney` fails at 2a89d93. The release 6646bba has no notifications.
- With `isMoneyComplete` always true, which is the old behavior, that test and four of `market/reports_test.go` fail. Without the check for room, `TestReportedDeliveriesShareOneSettlement` fails.
- The planted bug `settlement-names-refused-money` is caught by seed 153. `settlement-omits-fills` and `settled-order-omits-fee` are still caught.
- Seed 22846 passes at 2a89d93 with the fix, but takes another path, so that proves little.
- At 0f692a8, the 3,000 seeds from 30,000,000 pass, with 14,734 settled orders.
