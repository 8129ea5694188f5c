# Containing a faulty instance or a cheat

## Problem

In 6646bba an instance's credential could mint any currency into any account, and check out and drain an escrow account. Support could end
only a whole location's session, had no command to take goods back, and could trace an item only to its origin.

The options below were reasoned about. Only those in bold were built, and none changes the state machine.

## Scopes

| option | drawback |
|---|---|
| A flag on protected accounts, in the state machine. | A new rule in rows, deltas and splits. It cannot tell two credentials apart, or limit mints. |
| A check of each operation of the request. | A new operation is unchecked until someone adds its case. |
| **A check of the compiled command in the gateway, against ranges in the token.** | Accounts must be allocated in ranges, and a change needs a new credential. |

The compiler already marks each leg as a deposit or not, and the operation table marks the mints. So the check names no operation: draws on shared
accounts and `set_draw_locations` were added at the same time, and needed no case. A credential without a scope costs one comparison with nil.

Payments and shipments to other accounts stay allowed, because players pay into escrow accounts. Mints into them do not, although an instance can
mint and then pay: the history then shows an account in its scope. An operator has no scope, because it could create a credential without one.

The largest token, with 64 ranges in each of four lists, exceeds the former bound of 4 KiB, which is now 8 KiB.

The tests in `cmd/meridian/scope_test.go` fail with the check removed, as in 6646bba, and with each of its rules for legs, for the actor and for
a mint's account removed alone. They do not compile on 6646bba, which has no scopes.

## A service's predictable request IDs

An instance that may act as an account can commit a checkout under the ID that a service is about to use for that actor.

| option | drawback |
|---|---|
| The service's action replaces the instance's record. | The instance's retry loses its result. A closure has none to lose. |
| Reserve a prefix of IDs for services. | Services must change their IDs, and every instance's action is checked. |
| **The service uses an actor outside every instance's scope, or the reserved account.** | Services must change their actor. An order's actor is its owner, so an order needs an unpredictable ID. |

## Ending one lease

A new action needs a rule, an effect and checks. **An operator's takeover under a session of the reserved location** needs none, and the history
names the operator. It costs two broadcasts, and concurrent commands replace each other's session, so they retry with a random delay.

## Tracing forward

The history lists an item's records newest first, so a forward cursor on the server would read each stack's records again for each page.
**The SDK reads each stack once**, back to the transaction that reached it, and visits stacks in the serial order of those transactions. With
breadth-first order instead, a stack that two merges reach can be read from the later one, which loses the splits between them; a test covers that.

The trace stops at a book. No index leads from an order to its fills, and a busy book's history is too long to scan.
