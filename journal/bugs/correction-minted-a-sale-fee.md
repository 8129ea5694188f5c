# The reversal of a fill minted its sale fee

**Found by** an independent tester (a model).

**How it showed.** A book paid its fee of 250 to an account. The buyer was refunded 1,000 and the seller charged 750, so the supply grew by 250.

**Cause.** The trace dropped the fee's recipient, and treated each fee as burned.

**Fix.** The recipient is charged back too. The shares of a sale are rounded as a running sum, because three separate roundings could still mint one unit. It is part of [the redesign](../design/correction-rules.md).

**Cost.** The recipient has a step.

**Test.** `checkSaleFeeIsChargedBack` in `TestCorrections` fails without the fix.
