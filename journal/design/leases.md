# Leases and fencing

## The problem

An instance simulates a player's items in memory and commits outcomes later. It can freeze for half a
minute, be replaced, and wake up believing that it still owns 8,000 items. Whatever it then sends must
fail, including loot, which takes nothing from anybody. Meanwhile a rack can lose 300 instances with
40,000 players, and all of them must be playable again within seconds. So the check has to be exact, and
taking leases away has to cost nothing per item and nothing per player.

## Where the fence is checked

| option | why not, or why |
|---|---|
| Expiry times: a commit is valid while the lease's deadline has not passed | Safety then depends on clocks and on the delay between the check and the commit. A paused process passes the check and commits later. |
| A lease service that the gateway asks | One more round trip on every action, and the same gap: the lease can change while the request is in a queue. |
| **An epoch in the account, compared during evaluation** | The comparison and the write are one step of one state machine. It reads a cache line that the action needs anyway. |

An instance must name its actor's lease, and a named lease makes that leg a use rather than a deposit.
Otherwise a pure mint would pass as a deposit, which any caller may make.

## What supersession costs

These options were compared by counting their writes; only the last was built.

| representation | new epoch over n old items | checkout of all items | bytes per item |
|---|---|---|---|
| A flag per item, cleared by the next checkout | n item writes, and their pages loaded | n writes | 0 |
| A list of item IDs in the lease | drops the list, but every loot and trade edits it | n entries | 8 |
| The epoch in each item | O(1) | n writes | 8 in memory |
| **A mark bit per item, a generation per page, one inversion flag per account** | O(1) | O(1) | 0 |

A mark counts only if its page's generation equals the account's. A checkout increments the account's
generation, which clears every mark without loading a page; a page drops its stale marks the next time
that one of them is set. A checkout of all items sets the inversion flag, under which a mark means "not
checked out". That is how a gift that arrives during such a lease stays outside it.

In `BenchmarkActions` (200,000 accounts of 60 items, chosen uniformly, so nearly every access misses the
CPU cache), a handoff of all items takes 0.8 to 1.0 µs. A handoff that names three containers with about
45 items in them took 8.3 µs at first, because each item scanned the page for its own contents. A 64-bit
filter of the IDs that are containers brought it to 4.4 µs.

## Revoking a session

Keeping a list of each session's accounts would make a revocation proportional to its players and would
load every one of them. Instead the account records which session holds its lease, and each shard keeps
one row per location with the highest revoked incarnation. A lease is live if its incarnation is above
that number. The price is one lookup per command in a map with an entry per location.

Raising the number at once is wrong. A trade that has already voted yes under the session can be given a
commit timestamp after the revocation's, and the history then shows a commit under a dead lease. So a
session first drains: reserved plans that depend on it are counted, new ones are refused, and the number
rises when the count is zero. Three details matter:

- The refusal is "unavailable", not "stale lease". At that instant the lease is still live in the serial
  order, so a final answer would be false.
- It is a refusal rather than a wait. A waiting fragment blocks the fragments behind it, and one of
  those may be what the draining plan needs on another shard.
- A voted read that shows the lease, or an item's `checked_out`, is also counted.

A checkout that would be rejected with `CODE_LEASE_HELD` by a draining holder is answered "unavailable"
too. The rejection would be true, but it is stored for ever, and a few milliseconds later the same
request succeeds.

## What a change of the lease waits for

A checkout, extension, return or freeze waits for every reserved plan on the account that is not a
deposit, and a checkout of all items also waits for incoming items. Waiting only for the plans that name
the old epoch or touch a covered item would be enough, but it needs a hold lookup for each covered item
and holds of its own on them. The plans that it would not have to wait for are a service's debits, which
are rare on a player who is changing instances. Deposits of money never delay a handoff.

## How it is tested

`TestResultsMatchSerialReplay` runs random checkouts, returns, revocations, transactions and reads on two
to four shards, with votes and decisions in random order, and replays them on a map-based reference in
timestamp order. Each rule was then removed in turn:

| rule removed | failing tests |
|---|---|
| A checkout waits for voted plans | the replay, `TestReservationsBlockOnlyWhatConflicts` |
| A revocation waits for voted plans | the replay, `TestRevocationDrainsVotedPlans` |
| Voted reads count as dependents | the replay, `TestRevocationDrainsVotedPlans` |
| Draining answers "unavailable" | the replay, `TestRevocationDrainsVotedPlans` |
