# Orders that must not fill: expiry and freeze

## Expiry

**Problem.** An entry closed at most 1,000 expired orders, and matching ignored expire times. With 24,000 orders that share
an expire time, a taker just after it got 9 fills. Amendments, reads and takers that had expired themselves had the same gap.

| option | result |
|---|---|
| Matching and reads skip expired orders | Not built. Each taker and each read repeats a walk over the backlog, and escrow is for a while in neither an order nor a payable. |
| Close every expired order before the action | Not built. One entry's work has no bound. |
| Close them first, within a budget for each entry, and answer 2xx beyond it | Chosen. No action or read ever meets an expired order, so matching is unchanged. |

The test is the transaction's timestamp, not the entry's wall time. It is never below the wall time, never decreases,
and is what the history shows. The cost is that a shard whose timestamps are ahead expires orders early by as much.

A read outside the log cannot close an order. Refusing it would leave books unreadable while the background expiry works
through them, at 32 books an entry, so the leader logs such a read instead.

An entry that closes its whole budget (33,000 orders with the background's 1,000) took 36, 38 and 47 ms without the history's
encoding, in three runs on a shared machine with a load average of 20 to 40. That is above the 15 ms of an ordinary entry.
It happens only in a mass expiry, and lets the 24,000 above close without a retry.

## Freeze

**Problem.** A freeze set a flag on the account's shard, which the books never saw. A sale into a frozen account's bid for 5 units at
1,000,000 paid 4,950,000.

| option | result |
|---|---|
| Books keep the orders and a set of frozen accounts | Not built. It adds a lookup to every fill, a skip of unbounded length, and a crossed book at the unfreeze. |
| One transaction over all the account's books | Not built. It has no bound, and one silent shard would prevent the freeze itself. |
| "Cancel all of this account" to each book | Not built. A copy that a split delays could cancel an order placed after the unfreeze. |
| The account's shard sends the order IDs from its index, in rounds | Chosen. Its state is a cursor, and a late copy names only closed orders. |

A round of 20,000 orders took 7, 15 and 15 ms on the book's shard, measured as above. The closures reuse the effect `ORDER_EXPIRED`,
so programs that follow escrow through the history need no new case. An unfreeze waits for the cancellation, so that it never
leaves an arbitrary part of the orders.

**Accounts frozen by the first release.** No shard lists them, and a scan of all accounts would stop every book until it ended.
Each book with old orders asks about its own accounts instead, with the same rounds, and matches nothing until then.

**What failed.** The CLI first gave the freeze its request ID and repeated every unknown outcome. The SDK reports a refusal of
such a presumed retry as unknown, so a freeze without permission never ended. It now repeats only 2xx codes.

## Confirmation

On 6646bba, every test of `shard/expiry_test.go`, `shard/freezes_test.go` and `shardserver/expiry_test.go` fails; the first with
9 fills of expired orders. `shard/market_upgrade_test.go` needs entry version 3, and shows the old fills under version 2. The stored
data and backup of the first release hold frozen accounts with open orders, and their tests require those to be cancelled and settled.
