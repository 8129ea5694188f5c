# The descendants of an item named another action's item

**Found by** an independent tester (a model) of the clients.

**How it showed.** A service used the request ID of an instance's craft. `inspect descendants` then listed the service's item, and not the crafted one.

**Cause.** Since [an ID can have two records](shared-request-ids.md), the lookup of the craft returned the service's.

**Fix.** The lookup [names the transaction's ID](lookups-of-a-shared-id.md). A first fix searched the provenance of each created item instead.

**Cost.** None.

**Test.** `TestDescendantsOfACraftWhoseRequestIDAServiceAlsoUsed`.
