# Large moves had no memory budget

It was a known issue, left by [the budget for unread responses](unread-unary-responses.md).

**How it showed.** 24 concurrent moves of 20 MB took nodes with a limit of 1 GiB to 2.9 GiB, and a payment between the same shards took up to 15 s. With three shards in each move, none succeeded in 30 s.

**Cause.** A move of a container is a small request, so admission charges it little. A coordinator checked only its own outbox, before the attempt. The shard with the items evaluated every move that arrived, and
held each in a plan and in a message. The only bounds were 20,000 items for each move, and that an item is in one undecided move at a time.

**Failed attempt, in a9a240e.** While a shard has 16 MiB queued for a peer, or reserved as the cargo of transactions that wait for that peer, it refuses with code 201 a transaction with that peer that sends items between accounts and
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

A sound budget must be acquired on all of a transaction's shards in one order, or before any of them reserves cargo.

**Within one shard.** The same 24 moves, which then have no vote, peaked at 1,778 MiB and delayed a payment by 3.5 s. That heap was not profiled. One unbounded part is the history: in a unit test, a log entry
of 3.6 kB with 65 moves made 71 MB of records.

**Fix.** The gateway sets `HasMoveLimit` on a transaction that moves items or burns a subtree. A shard refuses such a command as soon as its items exceed what is free of a budget of 2 MiB, and never within 64 KiB.
The refused attempt holds nothing. The gateway queues the command and submits it again without the flag, one at a time, and no shard refuses that for its items. So the bound is acquired once, before any reservation,
and the commit protocol is unchanged. The commands of earlier entry versions lack the flag. A move that waits for a lost shard delays the next for 5 s.

**Measured** as above, with HTTP clients on all three nodes that retry for 30 s, once each, at a load average of up to 70 on 32 cores. Each cell is before / after.

| Actor's shard | Peak RSS of a node, MiB | Slowest payment, s | Moves that committed, of 24 |
|---|---|---|---|
| The receiver's | 7,598 / 1,524 | 30.5 / 8.8 | 0 / 24 in 14.9 s |
| A third | 4,686 / 1,535 | 13.1 / 1.3 | 0 / 24 in 27.6 s |
| All accounts on one shard | 1,603 / 1,394 | 6.8 / 0.9 | 24 in 6.8 s / 24 in 5.8 s |

The tester's two opposite trades committed at their first attempts, in 1.3 and 2.6 s. After 135 large swaps during 12 kills, pauses and splits, the inventories and the audit were right.
The simulator's clients do not set the flag. A temporary build in which they did, with a budget of 700 bytes, passed 100 seeds.

A first version queued a slice of the gateway's scratch buffer, so a repeat logged a malformed command and stopped the nodes. The first run on processes showed it, before it was committed.

**Cost.** A transaction that moves items takes one allocation in the gateway and one more byte in the log. One above the budget takes two attempts. The bound is one large move for each node that has clients,
and is not part of `--memory-limit`: the nodes above, which were at their limit before the burst, exceeded it by 0.5 GiB. More nodes can direct more moves at one shard.

The queue also serializes a burst of moves that are only a little above 64 KiB. 1,000 trades of 80 KB between two shards, sent at once, all committed in 4.3 s, against 0.5 s on 1cea64f, at a load average near 70.
An independent tester (a model) of the fix measured 3.2 s against 0.5 s, and 13.8 s against 1.4 s with a round trip of 20 ms between nodes. Each figure is one run. Two remedies were considered and not built:

- Running several queued moves up to a sum of bytes needs each move's size. A refusal does not have it, because the evaluation stops at the limit, and a container can grow before the repeat.
- Repeating several at once with the limit, before the serial queue, adds a third attempt and a second wait to every move above 2 MiB.

The same tester found two regressions, both fixed: [an outage held the budget](outage-held-move-budget.md), and [a large move starved](large-move-starved.md).

**Tests.** `TestVotesOfLargeMovesHaveABudget`, `TestLargeMovesWithinAShardHaveABudget`, `TestReservedMovesUseTheBudgetAfterARestart`, `TestOppositeLargeTradesCommit`,
`TestLargeMovesRunOneAtATimeAndAlternateBetweenCredentials`, `TestUnansweredLargeMoveDelaysOthersForALimitedTime`.
