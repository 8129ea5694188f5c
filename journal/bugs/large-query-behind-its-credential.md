# A large query waited behind its credential's flood

**Found by** an independent tester (a model), who once saw `list_orders` take 35 s under a flood from its own credential.

**How it showed.** On three nodes, one stream kept 12,000 filtered reads in flight that each skip 8,000 items. Another connection of that credential listed an account's 20,000 orders for 30 s, one call after another.

| | Calls answered, in two runs | Slowest |
|---|---|---|
| Before | 9; 15 | 12.9 s; 10.3 s |
| After | 157; 157 | 0.42 s; 0.54 s |

Floods of `list_orders` or of large inventory reads did not show it, because the response budget keeps them short. Nor did rejected `fill_or_kill` orders alone, because reads have a budget of their own.

**Cause.** A request beyond a shard's [budget of work](../design/work-budget.md) queues for a reservation. Credentials took turns there, but within one the order was that of arrival. `list_orders` is three reads in
sequence, and each can queue once for each size. A wait above half of the remaining timeout starts it all again.

**Fix.** The streams of a credential take turns in that queue. A stream is named by the top 16 bits of its reservations' IDs, so no format changes, and nodes of an earlier release beside new ones only lose the turns.
Giving a query's later reads priority was rejected: the first would still wait for the whole flood, and so would every other large request.

**Cost.** The flood fell from about 20,000 to 16,000 reads/s, while the other connection got 13 times as many answers. Two streams share their turns once in 65,536 pairs. A call still waits behind those of its own stream.

**Tests.** `TestLargeMovesAlternateBetweenTheStreamsOfACredential`, `TestCallersOfOneCredentialTakeTurns` and `TestQueriesOfAStreamNameItAsTheirSender`.
