# Reads by item ID stalled a shard

**Found by** an independent tester (a model), on b5ec0d01 and 98d9846c.

**How it showed.** An account had 250 items with 1,000 bytes of attributes. One batch of 1,000 reads, each of 1,000 absent item IDs, delayed other credentials' mints and renewals by 3.1 s. Sixty logged reads of 18 such accounts delayed them by 4 to 9 s.

**Cause.** A read verifies the checksum of each page that it uses. It did so again for each item ID, over up to 260 KiB. The [work budget](../design/work-budget.md) charged the ID, and not the page.

**Fix.** A read verifies each page of an account once. From entry version 9 the page is charged too, because 1,000 IDs can be in 1,000 pages. The charge depends on the page's records and attributes, which the replicas' digests show to be equal.
One unit for a record was tried first, and left a batch at 76 ms.

| `BenchmarkLargestRequests`, one run each on a busy machine, ms for a batch | Before | After |
|---|---|---|
| 52 reads of 1,000 absent IDs | 774 | 4 |
| 518 reads of one ID in each of 100 pages | 301 | 55 |

The tester's two cases now delay others by 0.05 and 0.1 s.

**Cost.** A read of over 220 items uses the budget, where 250 were free.

**Tests.** `TestReadOfItemIDsVerifiesTheirPageOnce`, and the case "read of one item ID in each page" of `TestLargeRequestsBetweenTwoTicksHaveABudget`. Both fail without the fix.
