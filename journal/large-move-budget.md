# Large moves between shards had no memory budget

It was a known issue, left by [the budget for unread responses](unread-unary-responses.md).

**How it showed.** 24 concurrent moves of 20 MB took nodes with a limit of 1 GiB to 2.9 GiB, and a payment between the same shards took up to 15 s. With three shards in each move, none succeeded in 30 s.

**Cause.** A move of a container is a small request, so admission charges it little. A coordinator checked only its own outbox, before the attempt. The shard with the items evaluated every move that arrived, and
held each in a plan and in a message. The only bounds were 20,000 items for each move, and that an item is in one undecided move at a time.

**Fix.** While a shard has 16 MiB queued for a peer, or reserved as the cargo of transactions that wait for that peer, it refuses with code 201 a transaction with that peer that sends items between accounts and
moves or burns more than 64 of its own. The evaluation stops at that count, so a refusal costs little. The budget is per peer, so that a lost shard does not use up that of the others. The rule applies from entry version 4.

**Measured** with three node processes, three shards, `--memory-limit 1GiB` and `GOMAXPROCS=3`, once each, on a machine with other heavy load. There were 24 containers of 19,000 items with 1 KiB of attributes, or of 9,000 in
the 12 swaps. Each node had about 960 MiB before the moves. Each cell is before / after the fix.

| Actor's shard | Peak RSS of a node, MiB | Slowest payment, s | All moves, s |
|---|---|---|---|
| The receiver's | 1,828 / 1,366 | 15.3 / 1.8 | 15.2 / 25.7 |
| The sender's | 1,460 / 1,184 | 5.5 / 1.3 | 18.1 / 15.3 |
| A third | 2,992 / 1,453 | 12.8 / 1.0 | 0 / 17 of 24 within the SDK's 30 s |
| Either, in swaps | 1,909 / 1,385 | 6.0 / 1.6 | 9.5 / 13.5 |

**Cost.** A burst of large moves can take longer, and its retries are in no order.

**Not changed.** The same 24 moves within one shard, which have no vote, peaked at 1,778 MiB and delayed a payment by 3.5 s. What holds that memory was not profiled.

**Tests.** `TestVotesOfLargeMovesHaveABudget`, `TestUndecidedMovesUseOnlyTheBudgetOfTheirCoordinator` and `TestLargeMovesOfVersion3HaveNoBudget`.
