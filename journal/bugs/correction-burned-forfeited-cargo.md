# A correction burned cargo for which a courier had forfeited the collateral

**Found by** an independent tester (a model).

**How it showed.** The courier merged the faulty cargo into an own stack, and then cancelled and paid 50,000. The cargo was burned without a refund.

**Cause.** The contract was stored by item ID, which a merge, a split, a sale and a craft all lose.

**Fix.** The contract is part of the units' origin, and everything derived from them inherits its state: open, released or forfeited. Copying the ID in merges and splits would have missed sales and crafts. It is part of [the redesign](../design/correction-rules.md).

**Cost.** One origin for each lot that enters a contract.

**Test.** `checkMergedCargoIsDeferred` in `TestCorrections` fails without the fix.
