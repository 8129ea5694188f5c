# A correction deferred free loot that its transaction shared

**Found by** an independent tester (a model).

**How it showed.** Loot that its transaction split to a partner, or sent beside a taxed bounty, was deferred although nobody had given anything.

**Cause.** The split of a minted stack counted as older units. A transaction that sent its mint was accepted only as a sale, and never reached the rule for taxes.

**Fix.** A split of a minted stack is minted too. The rule for taxes allows the shipment of a mint, which is then a gift.

**Cost.** None measured.

**Test.** `checkSharedLootIsBurned` in `TestCorrections`, which fails without the fix.
