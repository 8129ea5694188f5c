# Two corrections charged back one vendor's payment twice

**Found by** an independent tester (a model).

**How it showed.** One ticket had the ore and another the money of a faulty build. Both charged back the 10,000 that a vendor had paid for the ore.

**Cause.** The tickets compared only the crafts that mint items, and a ticket for money had none.

**Fix.** A ticket claims every minting transaction in which it has a mint or an input. The second ticket is refused if either reverses it as a craft, unless both have only sold their units to a vendor in it, since those shares are disjoint. It is part of [the redesign](../design/correction-rules.md).

**Cost.** One map entry for each such transaction.

**Test.** `checkVendorPaymentHasOneTicket` in `TestCorrections` fails without the fix.
