# One consensus round for two shards

> The code that this entry describes is not on main. It is in `8eb307d`, which was never released, and the other hashes here are of commits that were squashed into it. [Hints and the order of reads](hints.md) are on main now.

**Problem.** With [routing](routing.md), a call on two shards took 4.3 round trips: half a trip from the client, the coordinator's round, half a trip to the second shard, its round,
and a whole trip back. `get_item` and `list_orders` took as many, and the read of a trade's parties 5.4.

Round trips are the medians of `meridian bench peak --scale 0.01 --stored-scale 0 --round-trip 40ms --duration 15s`, one run for each column, with the checker. Replies pass through the coordinator's node in all of them.

| Call | a3c38c8 | Reads go first (64c9402) | And early votes (2bbe839) | And hints (867b385) |
|---|---|---|---|---|
| Trade, kill, transfer, claim, wreck | 4.3 | 4.3 | **3.2 to 3.3** | 3.3 |
| Both parties of a trade | 5.4 | **4.3** | **3.3** | 3.3 |
| `get_item`, open orders | 4.2 to 4.3 | 4.2 to 4.3 | 4.3 to 4.4 | **3.2 to 3.3** |
| Order, cancellation | 4.3 | 4.3 | 4.3 | 4.3 |

## The read of two shards

The handoff of reads was not at fault. The bots send this read in the batch of its trade, so it always met the trade's reservation, took the ordered path, and waited until the coordinator had logged the outcome.

The leader now logs such a read before the transaction, as it already serves the reads of one account before an entry. That alone would only move the wait to the trade. But both go to the same shard,
which decides them in the order of the channel, and the read has its local views already. So the transaction ignores the read's holds. A read that arrives an entry later still waits.

## Hints

`get_item` and `list_orders` made two confirmed reads in series, and the first only says where to look. The leader now answers that one without a confirmation. `list_orders` then reads the index again, together with the
books, and repeats those only if the index has changed. It costs that second read of the index. Two round trips would need the books' shards to be known to the caller.

## Early votes

The coordinator's leader sends the command to the second shard as it proposes it. Both log and vote at once, and the coordinator's vote arrives about when the other's is durable. `internal/ledger/shard/early_votes.go` has the steps.

| Option | |
|---|---|
| Symmetric: each shard sends its vote to the other, and votes no durably if it would wait | Not built. It needs a transaction ID before the coordinator has executed anything, a recovery in `resolve_request`, and a vote logged on both sides. |
| **The early vote binds the second shard to a later handoff** | Chosen. The coordinator's side is the handoff as it was, so at-most-once, `resolve_request`, splits and backups keep their rules. A missing vote needs no durable no: the handoff is then decided as before. |
| The SDK sends the command to both leaders | Not built. The coordinator's vote would still reach the second leader no sooner, and the client's packets double. |

What the safety rests on, each with a planted bug:

- The voter never cancels. It asks, and the coordinator closes the number before it releases it, so no handoff can follow a release.
- The voter ignores a request whose number it has seen used or released. Otherwise a retransmitted handoff would meet a late vote, and get a second response.
- A number is only a key. Two leaders can give one to different commands, so the voter compares the commands. No epoch or clock is needed.
- The timestamp is the larger of two proposals that the shards have issued. The first draft had one more than the larger clock, which no shard would have reported to a query until it applied the commit. The simulator did not catch that
  in 1,000 seeds, because queries also advance the clocks to the wall time; a unit test does.
- A transaction that has passed a read gives up its early vote, which could have a timestamp below the read's.

Two planted bugs at first survived 1,000 seeds, because an election seldom ends before the inquiry. The simulator now checks the order of releases and handoffs directly, and sends the requests that a former leader could have sent. A bug that trusted a hint survived 2,000 seeds, so it also answers hints from the past.

### What it costs

Two clusters side by side on a quiet 32-core guest at a735424, 16 cores each, with `--scale 0.1 --round-trip 4ms`, for 12 s without the checker. Six pairs, three with each on the first cores.
The host was noisy in three pairs of `peak`, whose p99 was 46 to 127 ms on both sides. Figures are medians, with the range of the ratios within the pairs.

| | Without | With | |
|---|---|---|---|
| `peak`, 6 nodes, 20,000/s: CPU, µs an action | 209 | 219 | +3 to +7% |
| Packets an action | 3.04 | 3.21 | +5 to +7% |
| Trade: p50, ms | 27.6 | 21.9 | -4 to -23% |
| Order: p50, ms | 27.6 | 27.8 | -2 to +8% |
| All actions: p99, ms | 44.3 | 40.4 | -4 to -11% |
| Worst window, ms | 53.8 | 51.3 | +13 to -11% |
| `contended`, 3 nodes: CPU, µs an action | 246 | 253 | +1 to +6% |
| Trade: p50, ms | 25.2 | 20.2 | -20 to -22% |
| Reads: p99, ms | 27.3 | 30.5 | +3 to +15% |

- The second shard logs the command twice, and reserves for about one round trip. It casts no early vote on an account that is reserved or has a waiter, so a hot wallet has at most one, but its reads wait for that.
- A failed coordinator holds the other party's reservation until it returns, as it does on three shards.
- The reply now precedes the coordinator's release by a round trip more. A caller that acts on the same item at once can meet that reservation.
- The worst window hardly moves, because orders set it.

### On separate machines, and the choice

There it lost each comparison of the tail: a p99 of 92 against 86 ms and 110 against 101 on [12 machines](../measurements/delta-bandwidth.md), and 59 against 54 on [48](fixed-cost.md), with 870 against 831 µs and the same median.
That network's delay grows with the packet rate, and orders, which gain nothing, keep the tail. It won wherever the delay was fixed. On 6 machines at 60,000/s it had 99 against 92 ms, and on 12 at 15,000/s
the same p99 for about a tenth more CPU. A node cannot tell the two kinds of network apart, and an option that is always off would still fix its log inputs and messages for every later release.
**It was therefore removed.** `2bbe839` added it, and `96b2cfd` is the last commit that has it, with its tests and planted bugs.

It was never checked under a real power loss. `TestContendedRandomTrafficKeepsEveryPromiseUnderFaults` passed with it in 8 rounds. Of 8,000 seeds of the simulator, in which most nodes use it, one failed: seed 22846 of 2a89d93,
on the orders that the notification of a settlement names. Settlements use no early vote.

## Orders

Nothing was built. An order takes the same two rounds, and these designs were rejected on paper:

| Design | Why not |
|---|---|
| The book votes early | Its response depends on the whole book, so it must hold that from the vote until the handoff. The failure of any one coordinator would then stop a book that every shard uses, and a hot book would serve one order in a round trip. |
| The book logs the order early, and executes it at that position once the vote is known | The same stall, and the response to a second pending order needs a speculative copy of the book. |
| A cancellation votes early and holds only its order | A taker that reaches that order must wait for it or break price-time priority, so books would need queues. |
| The coordinator's followers acknowledge straight to the book's leader | It saves half a round trip. The coordinator's leader must execute before its commit, which needs an undo, and each entry costs two more packets for each book's node. |
