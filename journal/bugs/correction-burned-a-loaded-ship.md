# A faulty ship that was sold with a module inside was burned without a refund

**Found by** an independent tester (a model).

**How it showed.** The buyer had paid 5,000, and ended with neither the ship nor the money. The plan did not mention the payment.

**Cause.** Each contained item has its own effect, so the trade was no sale of one stack. Whatever was no sale counted as a gift.

**Fix.** A gift is now a rule too: the recipient gives nothing, the sender gets nothing, and nobody else pays. A transfer that meets neither rule is deferred, which also covers barter and bundles. Refunding the whole price would give the buyer the contents for nothing. It is part of [the redesign](../design/correction-rules.md).

**Cost.** Those trades are settled by hand.

**Test.** `checkOtherTradesAreDeferred` in `TestCorrections` fails without the fix.
