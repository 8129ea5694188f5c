# A trade in which both parties paid was reversed gross

**Found by** an independent tester (a model).

**How it showed.** The seller gave a faulty stack and 99,000, and the buyer 100,000. The correction moved 100,000 instead of 1,000.

**Cause.** A sale was recognized by the buyer's one payment, and no other effect was read.

**Fix.** A sale is reversed by the net change of every wallet in it. One with a second currency, a third payer, a conversion or a claim is deferred. Exchanges now use the same rule instead of their own. It is part of [the redesign](../design/correction-rules.md).

**Cost.** Those trades are settled by hand.

**Test.** `checkNetPriceAndFeesAreReversed` and `checkOtherTradesAreDeferred` in `TestCorrections` fail without the fix.
