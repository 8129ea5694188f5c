# An order with a second lease delayed other makers' settlements

An independent tester (a model) of the ledger found it. An order named a lease on a second shard, and was handed to a book whose shard was lost. Other makers of the second shard were then paid 1.7 s late.

**Cause.** The participant watched only its coordinator, which was healthy. Requests for the reserved account stayed queued for 2 s, and settlements behind them.

**Fix.** From entry version 4, a participant that has voted also pings the book's shard, and counts its accounts as blocked while that is silent.

**Cost.** Those pings, for an order that is undecided after 100 ms.

**Test.** `TestParticipantRefusesWaitersOfReservationThatNeedsLostThirdShard`.
