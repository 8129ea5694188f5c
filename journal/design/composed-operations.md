# Operations that compose

## Problem

An item could be the subject of one operation, and one that a transaction created could only be a container. A kill could not drop 2 of 5
units and destroy the rest, nor could a player merge three stacks. Two transactions are no substitute: a crash between them leaves half an event.

## Choices

The options were compared by reasoning, and only the chosen ones were built.

| question | chosen | instead of |
|---|---|---|
| Naming a created item | `item_operation`, like `container_operation`. In the log it follows an item ID of 0, which no earlier entry has | Reserved item IDs, which would change the result of logged requests that name such an ID |
| Minting into a stack | A mint and a merge. The type check, the quota, the audit and the provenance need no new case. It uses up an item ID | A new operation and effect |
| An item that has changed accounts | It cannot be named again. The compiler's error says which operation to move | A second round of votes: the receiving shard votes before it knows the item |
| A debit up to an amount | Only a burn. It waits for the account's pending wallet changes, and then holds the account exclusively | Reserving a range, whose credit bound could overflow; or a payment, whose receiver would vote on an unknown amount |
| Time | The commit timestamp, checked by the shard that issues it. So the history proves it, and the checker needs no clock | Each voter's clock, with which a commit could follow its deadline |
| Filtered reads | The existing links for one container, and otherwise a scan of bounded length with a cursor | An index by type, which every mint and move would pay for |

An item can now enter a container and leave it in one transaction. That raises the container's contents version: excluding it would need a comparison
of the trees before and after each transaction.

No rule needed a version check, because the first release's compiler refused every request that they affect. The time window and the shared accounts enter
the fingerprint only if they are set, so a retry across the upgrade keeps its own.

## Cost

Test binaries of this change and of its parent ran alternately, 12 times each, on a guest with a load average of about 30. The table has medians in
nanoseconds. No allocation count changed. An earlier series of 6 had ratios from 0.87 to 1.27, in other rows, so these show no difference beyond noise.

| benchmark | before | after |
|---|---|---|
| `Actions/payment` | 1,656 | 1,572 |
| `Actions/reserved_payment` | 2,059 | 1,513 |
| `Actions/consume` | 5,938 | 6,112 |
| `Actions/mint_3_then_burn_3` | 8,370 | 7,641 |
| `Actions/reserved_trade_and_its_reversal` | 15,987 | 14,182 |
| `CompileTrade` | 704 | 757 |
| history `Append` | 742 | 814 |

## What the tests found

- The first draft let `shared_accounts` differ in a retry, like the leases. The checker reported two bodies under one request ID, and was right: the list is in the body.
- A planted bug that skipped the time check on the deciding shard made the coordinator abort a transaction that was already committed there. It now stops instead, as for any other disagreement.
- The planted burn of checked-out contents took 3,615 seeds to find. With a generator that aims at it, it takes 2.
