# Limits of the rules that stay

Each of these was listed as a possible bug, or as a disagreement between two documents. This file has the nearest promise, and why the product is right or cannot do better.

## Reads of several instants

*Reads are linearizable, and no read shows an item in two places.* Each page, and each book of `list_orders`, is a linearizable read with its own `timestamp`, so a player sees every action that was
acknowledged before the call. An inventory's pages carry the versions that tell whether they show one instant. Goods in a book are units without an item ID, and an order is in one book only.

One instant for all books of an account would need holds on them, and a book is never held, so that nothing delays a hot one. Reading until two rounds agree would never end for an account whose orders fill all the time.
A payable is not in the wallet, but in the book, where a read of the account with that book shows both at one instant. A report follows its proceeds only beyond 1,000 in one settlement, which bounds the record.

## A partial fence

*Once a lease is superseded, any commit under it is rejected.* A lease is superseded by a checkout or a revocation, and both execute on the shard of its account, which checks every commit under it. On an unconfirmed shard
neither has happened, so the lease is not superseded, and the new session cannot use that account without superseding it. No rule can do more: a shard with a majority that is cut off from the location's shard cannot learn of the
new session, and stopping it by a timer would make fencing depend on clocks. The default open waits instead. `accept_partial_fence` is the caller's choice, and names the shards.

If no half of a split has reached the location's node, that list has only the parent. The node cannot name a shard of which it has never heard, and the field is defined so that a shard stands for those split from it.
The new shard has only slots of the parent, so the list covers every account on which the old session can commit.

## A catalog between its two records

*Every action that is sent after a publication has succeeded obeys it.* That holds. Before, each rule guards what an action does to one account, and either version is one that the operator has published. So each account's change is one that
an action just before the publication, or just after it, could have made. One instant for all accounts needs a transaction on all shards, which would [stop every shard while one is down](item-catalog.md).

## An instance that omits a contract's preconditions

*A contract ends once, on its stored terms*, for the steps that the builders make. An instance that may draw on an escrow may move anything out of it, without any contract, so enforcing the terms in some transactions would protect
nothing. To trust instances less, leave the escrow out of their scopes and let a service send the steps. The [exemptions from the catalog](../bugs/catalog-stranded-contracts.md) do not rely on honest steps.

## Documents that disagreed

| Stronger statement | Why the product does not keep it | Corrected |
|---|---|---|
| Fencing has no exception but a partial fence, yet an ended session commits until it is fenced | It does keep it. An ended session's leases last until their shards revoke them, and only then is a client told. `ErrRenewalRefused` says that the leases remain: that instance's credential can no longer ask | The guarantee says when a lease is superseded |
| An action's timestamp is at most 1 s before its call | While the time is uncertain, no node knows it that well. The interval's end could put timestamps ahead for good, and refusing all actions would make wrong clocks an outage | The check says that it assumes an exact time. It is as strict as before |
| Timestamps are the one serial order, which agrees with real time | Transactions on different shards exchange no message, so each would have to wait out the clocks' error, up to 1 s, before its reply | The history calls the order equivalent |
| Every change has a notification or a gap | A change that is undecided when the lease ends can have an earlier timestamp than that end. To notify the old holder, a takeover or a session's end would have to wait for it, and so for a lost shard. That holder has lost the account, and the next one's read waits for the change | The guarantee of completeness names that case |
| A delivery is one stack, and no rule refuses a split within an account | One stack would be a way around `max_stack`, and a split into an item that is no container one around that rule | The market's and the catalog's pages, and `action.proto` |
