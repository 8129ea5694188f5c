# The order of effects in a provenance record depends on `limit` (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** Two sell orders of one account, with different delivery containers, expired together, and their goods were merged. With `limit` 1 or 2
the stack's provenance reversed the two expiries, and with 3 or 100 it did not. Cancellations do the same.

**Cause, by reading.** `provenance.addEffects` concatenates the effects of several traces in the order in which they reach the record. `compareTraces` leaves
that order to the page boundaries.

**Not fixed.** No fix was tried. A tie-break in `compareTraces` would not give execution order, since a trace lists only its own effects, without their
indexes in the transaction.

**Test.** `TestKnownIssueProvenanceEffectOrderDependsOnLimit`.
