# The descendants of an item named another action's item

**Found by** an independent tester (a model) of the clients.

**How it showed.** A service used the request ID of an instance's craft. `inspect descendants` then listed the service's item, and not the crafted one.

**Cause.** Since [an ID can have two records](shared-request-ids.md), the lookup of the craft returned the service's.

**Fix.** The SDK compares the positions. If they differ, it finds the mints in the provenance of each created item.

**Cost.** One provenance for each created item, in that case only.

**Test.** `TestDescendantsOfACraftWhoseRequestIDAServiceAlsoUsed`.
