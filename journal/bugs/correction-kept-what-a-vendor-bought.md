# A vendor's faulty payment was charged back, and the ship that it bought stayed burned

**Found by** an independent tester (a model).

**How it showed.** The selection had the money that a vendor had minted for a clean ship. The player ended with neither.

**Cause.** Only a minted item counted as a faulty output of a craft, so the money was a plain faulty mint.

**Fix.** Selected money is an output too, and its reversal restores the clean inputs. Outside the craft kinds the loss was the same, so a faulty mint for which its account gave something is deferred, with the kind to add to `--craft-kind`. The first version also took the tax on a bounty for a cost, and so deferred 31% of the faulty units in the `peak` workload. A cost is now a net loss, and the tax is charged to its recipient. It is part of [the redesign](../design/correction-rules.md).

**Cost.** Such mints need their kind in `--craft-kind`.

**Test.** `checkFaultyPaymentRestoresSoldItems`, `checkPaidVendorPurchaseIsRefunded` and `checkTaxedBountyIsChargedBack` in `TestCorrections` fail without the fix.
