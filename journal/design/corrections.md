# Undoing a faulty build

**Problem.** After 200 faulty mints and 2,991 further actions, `inspect descendants` missed 223 of 343 affected stacks, because it stops at a book. It also has no quantities: every later split of a merged
stack is a descendant. In four runs of that incident in `correction/incident_test.go`, it missed 379 to 420 of 727 to 752 stacks, and all 27 to 67 orders and payables.

## The trace

| Option | Result |
|---|---|
| Extend the search of descendants through the books | Not built. Quantities need the serial order across items, and each item is read at its own instant. Those searches took 1.7 to 2.0 s for the incident. |
| A mark on each unit, in the ledger | Not built. It costs the commit path, and the mints are known to be faulty only afterwards. |
| **Replay the feed** | Chosen. One instant, exact totals, 0.3 to 0.4 s for the incident. It reads every transaction since the first mint. |

Units have no identity, so a rule picks those that leave a stack. *Faulty first* needs no stack sizes, but lets a player with 1,000 clean units pass 100 faulty ones to a buyer and keep the rest. *Pro rata* reaches
everyone who ever got a part of the stack. **Clean first** reaches the fewest, and needs the size of a stack from before the trace, which its own history gives.

A craft is selected by kind. The provenance counts every transaction that burns and mints, which would make a wreck faulty, and its correction would give the victim the ship back.

## Applying

| Option | Result |
|---|---|
| Execute the plan's list of stacks, with their versions | Not built. An online player's stacks change within seconds of the plan. Without versions, it burns clean units. |
| Freeze every account from the plan on | Not built. It stops thousands of players for as long as the review takes. |
| **Trace again, and do the lesser of the step and of what is due** | Chosen. It reads the feed twice. A repeat, an older plan and a partial run all follow from one subtraction, with no state outside the ledger. |

The first version let another ticket select the same mints, and counted its burns as done. That charged faulty money twice, and made two incidents in one stack burn too few. Each correction now records its selection: a
ticket's may only grow, and another ticket's may not overlap it.

A lease is taken only after a rejection. Holding it without items returns the stacks, and keeps the instance from taking them again before the burn.

## Faults that a tester found

The tester was a model.

**Two tickets at once charged 256 of 300 accounts twice**, and then each refused the other for ever. The overlap was checked only against corrections in the feed, and a step with only wallets has no precondition.

| Option | Result |
|---|---|
| A marker for each ticket, where the first in the feed wins | Not built. The loser's marker stays, and a trace that starts after the winner's marker takes it for a winner. |
| A list of all tickets, read from the reserved account's history | Not built. A ticket without `--until` would own its item types for ever. |
| **A registration that increments a counter, which was read before the trace** | Chosen. The loser commits nothing. It costs a read, a feed call and a transaction for each `apply`. |

Each `apply` registers, and not only a ticket's first, because the other ticket's trace may start after that one.

**A restoration was never taken back.** What is due becomes negative when wider flags find the restored inputs faulty, or when the output moves after the review and is then consumed. `buildStep` dropped it, so the units were duplicated.

| Option | Result |
|---|---|
| Trace the restored stacks | Not built. One minted stack has the inputs of many crafts, and which of its units are in excess is known only at the end of the trace. |
| Restore only after the outputs are burned | Not built. It does not help with wider flags. |
| **Charge the units back, as money is** | Chosen. A trace counts the clean units that its ticket has burned as a negative restoration. What the crafter no longer has stays due. |

**A vendor's sale had no refund**, because only burned items counted as the inputs of a craft. Burned money now does.

**A lowered holding was ignored**, and everything was burned. The holdings now bound the burn and order its stacks. A number without quotes got the decoder's error, which has no offset, so `ReadPlan` searches for the line.

**Two gaps in the checker.** It skipped history pages with a `credential_id`, and did not check where a settlement's splits go. The first model of the filter was wrong: a listing shows the sender
only to the actor and the related accounts, so a payment is not in its recipient's filtered page.

**Two tickets shared a craft.** The first restored the faulty inputs of the second as clean ones, and the second did not take them back.

| Option | Result |
|---|---|
| The second charges the restored units back | Not built. Its trace cannot tell which craft a restoration is for, and both tickets would refund the same sales and fees. |
| Refuse when another ticket has burned a craft's output | Not built. It misses a first ticket that has restored the inputs and not yet burned the outputs. |
| **Trace the other ticket's registered selection, and compare the crafts** | Chosen. The second is refused before it registers. It costs one more reading of the feed for each other ticket, which was not measured. |

If both have registered before the craft, a refusal would block both for ever, so that craft is deferred. A selection whose item list is stored as a hash is traced without the list, which can refuse too much.

**A later ticket blocked an earlier one for ever.** The later trace starts after the earlier registration, so it is accepted. The earlier ticket, without an end, then overlapped it, and adding an end was refused as narrower.
A correction can only have acted on mints that precede it, so the trace now ignores a stored end until it has seen a mint that only the new end excludes.

**Contracts were ignored.** A burn in a courier's package raised its contents version, so the delivery failed and the courier lost the collateral. An exchange's buyer got no refund, because the escrow sends the goods and
the issuer gets the payment. A burned job contract left the owner's tools in the escrow.

| Option | Result |
|---|---|
| Cancel the contract, as an order is | Not built. A courier's cancellation forfeits the collateral, and a job's loses the inputs, so each kind needs a reversal of its own. |
| Divide a bundle's price by its units | Not built. It would price a ship like a unit of ore. |
| **Defer the units, and list them** | Chosen. The feed has every contract that faulty units have entered, so it needs no flag for the escrow. An exchange of one item type for money is a sale. |

**Open.** Units without a unit price are settled by hand, and a stack that has some defers its other faulty units. The rules for sales, crafts and two tickets were [later replaced](correction-rules.md).

## Figures

On a guest that other jobs kept at a load average of 60 to 110.

| Change | Before | After |
|---|---|---|
| Cache the sizes of stacks from the feed. Two concurrent runs of the incident's plan, while 40 players act without pause | 17.6 s | 14.8 s |
| Then cancel orders once in a round, and cache attributes by item. The two were not measured apart | 14.8 s | 1.7 s |
| Read attributes 32 at a time. A plan for 47,238 mints and 471,102 transactions of `peak` | 39.7 s | 10.6 s |

The first guess, the lookups of sizes, was wrong. A round could wait up to 5 s for players who placed a new order as soon as one was cancelled, and each craft read its input's whole history again.

In that `peak` run, the first plan had 21,029 accounts and was applied in 72 s, before the last change. The bots had gone on for 10 s after the plan, so a second one had 2,697 accounts, and then nothing was due and the audit passed.
The feed alone takes 1.5 s of the 10.6. Most of the rest should be the sequential reads of stack sizes, which could be made ahead for each batch.
