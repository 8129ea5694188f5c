# The provenance named the wrong seller, and one merge twice

**Found by** an independent tester (a model) of the market; the first was also a known issue. When two resting buys with different delivery containers filled within one tick,
both stacks were traced to the second seller in 19 of 20 rounds.

**Cause.** The trace took the account's newest fills before the settlement's commit. It ignored the container, and took the fills that came while the settlement was in flight.
It also pooled the traces of several deliveries, and counted withdrawn orders whose goods went elsewhere.

**Fix.** `PAYABLE_SETTLED` now has the shard's clock at the building of the settlement as its `key`. A stack is matched with its effect on the book, and has its own trace of
that container's fills up to that timestamp.

**Old records** have no `key`. What stayed payable after one settlement depends on the one before it, back to the account's first purchase, and finding those means reading
the book's whole history. So the provenance ends at such a settlement, and says so with `flag` on `ITEM_FROM_MARKET`. Earlier releases gave an answer there that was often right.

**The merge.** An item that is merged into its own ancestor, in the transaction that creates it, had that effect from both traces. It is now listed once.

**Cost.** About 10 bytes for each settled stack, and one or two more calls for each in a provenance. Cursors of earlier releases are refused.

**Tests.** `TestProvenanceOfADeliveredStackHasExactlyItsSellers`, `TestSettlementOfAnEarlierReleaseIsFlaggedAndNotTraced`, `TestProvenanceHasAMergeIntoAnAncestorOnce`.
