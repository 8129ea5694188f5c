# One batch of lease commands stops a shard (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** 1,000 `extend_lease` and `return` requests of 86 bytes, each for containers with 99,995 items, stopped a shard for 19 to 59 s, renewals included.

**Cause.** An entry is sized by its bytes. A lease command visits every contained item, and no budget counts that. By reading, the same holds for checkouts, rejected `fill_or_kill` orders and reads of best prices.

**Fix.** None tried yet. Proposed: charge the visited items to a budget of the entry, as `moveBudget` does, and refuse the excess with code 201. That needs a new entry version.

**Test.** `TestKnownIssueLeaseCommandsOfOneEntryVisitUnboundedItems`: one entry changes 500,000 lease marks. The test allows those of two full leases.
