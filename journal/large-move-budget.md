# Large moves have no memory budget: a reverted attempt

It is a known issue, left by [the budget for unread responses](unread-unary-responses.md).

**How it showed.** 24 concurrent moves of 20 MB took nodes with a limit of 1 GiB to 2.9 GiB, and a payment between the same shards took up to 15 s. With three shards in each move, none succeeded in 30 s.

**Cause.** A move of a container is a small request, so admission charges it little. A coordinator checks only its own outbox, before the attempt. The shard with the items evaluates every move that arrives, and
holds each in a plan and in a message. The only bounds are 20,000 items for each move, and that an item is in one undecided move at a time.

**Attempt, in a9a240e.** While a shard has 16 MiB queued for a peer, or reserved as the cargo of transactions that wait for that peer, it refuses with code 201 a transaction with that peer that sends items between accounts and
moves or burns more than 64 of its own. The evaluation stops at that count, so a refusal costs little. The budget is per peer, so that a lost shard does not use up that of the others. The rule applies from entry version 4.

**Measured** with three node processes, three shards, `--memory-limit 1GiB` and `GOMAXPROCS=3`, once each, on a machine with other heavy load. There were 24 containers of 19,000 items with 1 KiB of attributes, or of 9,000 in
the 12 swaps. Each node had about 960 MiB before the moves. Each cell is without / with the budget.

| Actor's shard | Peak RSS of a node, MiB | Slowest payment, s | All moves, s |
|---|---|---|---|
| The receiver's | 1,828 / 1,366 | 15.3 / 1.8 | 15.2 / 25.7 |
| The sender's | 1,460 / 1,184 | 5.5 / 1.3 | 18.1 / 15.3 |
| A third | 2,992 / 1,453 | 12.8 / 1.0 | 0 / 17 of 24 within the SDK's 30 s |
| Either, in swaps | 1,909 / 1,385 | 6.0 / 1.6 | 9.5 / 13.5 |

**Why it was reverted.** An independent tester (a model) of the ledger found a livelock. Two trades on four accounts have their actors on different shards. Each actor gives 16,000 items with 1 KiB of attributes
and gets 100. Each coordinator reserves its own cargo, which fills its budget, and then refuses the other trade. Both abort, and their retries collide again. With the budget, neither committed in 39 attempts and 30 s.
Without it, both committed at the first attempt, within 1.1 s. A valid request that never commits on a healthy cluster is worse than an exceeded memory target.

**Considered, not built.**

- Exempting the deciding shard leaves no bound on the moves whose items are on that shard.
- Letting the older transaction win leaves no bound if they are evaluated in descending age, and the outbox's bytes belong to no transaction.
- A larger budget only raises the number of trades that the livelock needs.

A sound budget must be acquired on all of a transaction's shards in one order, or before any of them reserves cargo. That changes the commit protocol.

**Within one shard.** The same 24 moves, which then have no vote, peaked at 1,778 MiB and delayed a payment by 3.5 s. That heap was not profiled. One unbounded part is the history: in a unit test, a log entry
of 3.6 kB with 65 moves made 71 MB of records. No fix was tried.

**Tests.** `TestKnownIssueVotesOfLargeMovesHaveNoBudget` and `TestKnownIssueLargeMovesWithinAShardHaveNoBudget` show the open bugs. `TestOppositeLargeTradesCommit` fails with the budget.
