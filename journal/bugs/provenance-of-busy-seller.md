# A purchase's provenance scanned the seller's history once for each fill

**Found by** an independent tester (a model) of the clients.

**How it showed.** The provenance of a stack that filled 200 orders of a seller with 100,000 later transactions took 19 to 30 s. With 20,000 fills, 16 pages and 41 s gave one record.

**Cause.** A fill has its order's ID but not the time of its placement, so each order's trace searched the seller's history backwards from the fill.

**Fix.** The traces of one seller with the same bound share a scan, `operationListPlacements`, as the traces of items do. Stored formats and cursors are as before.

One run each, on three local nodes with `GOMAXPROCS=2` on a shared machine:

| Case | Before | After |
|---|---|---|
| 200 fills, 100,000 later transactions | 12.9 s | 0.4 s |
| 20,000 fills of 41,000 orders | Unfinished in the tester's run | 20,002 records in 23 pages and 25 s |

**Cost.** A call carries the IDs of all the seller's orders that are still missing. Separate purchases that were merged into one stack still scan once each. A scan for
traces with different bounds was not built: it would also read the history between purchases that are far apart, which no trace needs.

**Test.** `TestPlacementsOfOnePurchaseShareAScanOfTheSellersHistory`.
