# One busy seller delayed other makers' settlements

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** While one account sold from one stack faster than the stack serves orders, other makers on its shard waited 3 to 22 s for each settlement.

**Cause.** The shard of a book has one settlement in flight for each destination. It queued behind every earlier order of the busy payee, although it needs nothing that those reserve.

**Fix.** From cluster version 7, [a settlement votes ahead of a late queue](../design/account-queues.md). In the tester's script the other maker's 518 settlements took a median of 0.05 s, as in the control, and at most 0.13 s.

**Test.** `TestBusySellerDoesNotDelayTheSettlementOfAnotherMaker`: behind 100 queued orders, the settlement took 200 consensus rounds without the fix.
