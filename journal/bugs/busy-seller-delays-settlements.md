# One busy seller delays other makers' settlements (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While one account sold from one stack faster than the stack serves orders, other makers on its shard waited 3 to 22 s for each settlement.

**Cause.** The shard of a book has one settlement in flight for each destination. It queues behind every earlier order of the busy payee. `reportBlockedPayees` sets aside only accounts that wait for a silent shard.

**Fix.** None tried yet. Proposed: also set aside a payee whose queue holds a settlement for more than a few rounds.

**Test.** `TestKnownIssueBusySellerDelaysTheSettlementOfAnotherMaker`: behind 100 queued orders, the settlement takes 200 consensus rounds. Its control gives the seller no fill.
