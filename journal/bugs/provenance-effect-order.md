# The order of effects in a provenance record depended on `limit`

**Found by** an independent tester (a model) of the fixes.

**Symptom.** Two sell orders of one account, with different delivery containers, expired together, and their goods were merged. With `limit` 1 or 2
the stack's provenance reversed the two expiries, and with 3 or 100 it did not. Cancellations did the same, and the effects on an account's
different items were not in execution order either.

**Cause.** `provenance.addEffects` concatenated the effects of several traces in the order in which they reached the record. `compareTraces` leaves
that order to the page boundaries.

**Fix.** If several traces report effects on one account or book, the node reads that record again, trimmed to those items or that book, and takes the stored order.
`interleaveEffects` then merges the accounts and the book by a fixed rule that puts a departure before its arrival. The cursor and the messages between nodes are unchanged.
A tie-break in `compareTraces` would not give execution order, since a trace lists its effects without their indexes in the transaction.

**Cost.** One more call for each such account or book of a record, as for a split or a craft inside one account. None with `omit_ancestors`.

**Tests.** `TestProvenanceHasBookEffectsInExecutionOrder` and `TestProvenanceHasItemEffectsInExecutionOrderForEveryLimit`.
