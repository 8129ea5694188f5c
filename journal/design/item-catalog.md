# A catalog of item types and currencies

**Problem.** Giving away a bound item, stacking two ships, putting a ship inside ore and minting an unknown type all committed. Scopes limit what a credential mints,
but the other three need an item's type, which only its shard knows.

## Where the rules live

| Option | Result |
|---|---|
| In the gateway | It sees item IDs, not types. A stale gateway would also bypass them. |
| In the topology, logged by each leader, as revocations are | Not built. A backup has no common cut of the topology and the shards, and the history would not say which rules a transaction followed, so the checker could not. |
| One transaction on all shards | Not built. It gives one instant, but stops every shard while one is down. |
| **One shard commits it, and sends it through the channels** | Chosen. It is replicated state like any other, so a restart, a snapshot and a restore need no code, and an interrupted publication completes by itself. |

The price is an interval in which each account of an action follows either version. Two records bound it. The second is later than every action under the old version, because a shard confirms only when its
earlier votes are decided, and the confirmation carries its clock. Confirmations name slots and requests repeat, so a split needed nothing, and a merge one maximum.

## Never stranding anything

Rules that checked every resulting state would each have a trap: an oversized stack could not be split in two, a former container could not move with its cargo, and a newly bound item would stay in a contract's escrow for ever.
So a rule guards only what an action adds. An account with draw locations may send anything, which frees contracts without any setting, and `escrow_accounts` covers mail and wrecks.

The first version let a book deliver any stack, and told games to split it. That kept the ships stackable: sell two, and cancel both orders.

| Option | Result |
|---|---|
| Refuse the delivery | Strands the goods. |
| Settle at most `max_stack` at a time | Not built. A provenance assumes that a settlement takes all that was payable, and 1,000 ships would need 1,000 settlements. |
| Several delivered stacks | Not built. The provenance, the checker and the trace of corrections each pair one stack with one payable. An action's response is built on the book's shard, with one item ID. |
| **Deliver one stack, and split it with the ordinary effects**; an action defers its excess | Chosen. The provenance and the audit were unchanged. The vote decides the size: the commit can arrive after a newer catalog, with an earlier timestamp. |

## Cost

`peak --rate 60000 --scale 0.5 --stored-scale 0 --with-catalog`, with 10,000 rules, on 20 cores of a guest that other jobs kept at a load average of 60 to 100. The shares are of the nodes' CPU profiles, one run each.

| Lookup | `checkCatalog` | Of that, the lookup | `BenchmarkFindItemRule`, 100 and 50,000 rules, with a random number |
|---|---|---|---|
| Binary search of the ranges | 1.74% | 1.30% | 62 ns, 141 ns |
| **A byte for each type below 131,072**, and the search for the rest | 0.88% | 0.44% | 17 ns, 18 ns |
| The same, with one copy for all replicas of a process | 0.79% | 0.42% | |

The search was expected to be negligible. The guess that the replicas' separate tables missed the CPU cache explains little: sharing one gains no more than the profile's noise, and stays for its memory. What remains is a second pass over a plan's steps, and the table's loads.
Without a catalog the cost is a comparison with nil for each command, merge and settled payable.

Alternating runs of 15 s gave 75.4 and 74.9 µs an action without the catalog, and 77.6 and 81.1 with it. The profile explains under 1 µs of that, and the machine was noisy: the bots, whose work is the same, took 18.5, 20.0, 19.2 and 21.1 µs, and p99
ranged from 114 to 782 ms. A second series, at a load average of 88 to 130, gave 85.4 and 83.1 without it and one run with no result, and 85.3, 88.9 and 93.5 with it, the last two overloaded.
It has not been repeated on a quiet machine.

## Failures

- The simulator's first run with catalogs failed 20 of 62 seeds. The check looked up the actor's leg for every command, and a settlement has no actor.
- `GetCatalog` was lost from a `switch` by a neighbouring change, and no test noticed until the CLI had one.

## The credential in a record

A credential ID is 53 random bits, so 7 bytes, which is 5% of the 140 bytes of an action. A bit of the field mask would have lengthened the mask of most records by a byte, and a varint has 8, so the flag is in the kind's byte.
Only the actor's shard stores it. Shorter IDs would need a registry that never forgets an expired one. A table for each segment would stop a record from being decoded alone.
