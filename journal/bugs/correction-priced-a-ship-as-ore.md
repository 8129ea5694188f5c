# A correction priced a ship like a unit of ore

**Found by** an independent tester (a model).

**How it showed.** A vendor paid 1,000,999 for a clean ship and 999 faulty units of ore, and 999,998 was charged back. A purchase of a faulty ship with 999 clean rounds was refunded with 1,000.

**Cause.** The share of a craft added up units of different types.

**Fix.** A share below the whole needs inputs, or outputs, of one type with equal attributes. Otherwise the craft is deferred. The ledger has no prices with which to divide it. It is part of [the redesign](../design/correction-rules.md).

**Cost.** Those crafts are settled by hand. A sale of several stacks of one type to a vendor reads their attributes.

**Test.** `checkMixedVendorSaleIsDeferred` and `checkPartOfMixedOutputsIsDeferred` in `TestCorrections` fail without the fix.
