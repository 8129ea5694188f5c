# One batch of lease commands stopped a shard

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** 1,000 `extend_lease` and `return` requests of 86 bytes, each for containers with 99,995 items, stopped a shard for 19 to 59 s, renewals included.

**Cause.** An entry is sized by its bytes. A lease command visits every contained item, and no budget counted that. [Measuring every kind](../measurements/largest-requests.md) found the same in
checkouts, orders that fill or are rejected, cancellations, the settlements that follow them, and most reads.

**Fix.** From cluster version 7, [a budget of visited rows](../design/work-budget.md), beyond which a request waits in the queue of large moves. A lease command also steps to the next item instead of searching for each,
which took it from about 16 ms to 7. The tester's script now shows waits of 0.1 s, its resolution.

**Test.** `TestLeaseCommandsBetweenTwoTicksVisitBoundedItems`, `TestLargeRequestsBetweenTwoTicksHaveABudget` for each kind, and `TestOneEntrySettlesBoundedLocalPayables`.
