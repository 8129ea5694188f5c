# A hung disk stopped revocations, the status and the controller

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With one node's syncs blocked, `status` and `node drain` through it never returned, and a revoked credential minted through it. If it
led the topology group, nothing was rebuilt.

**Cause.** The agent synced its cache on the queue that also runs its messages and the controller.

**Fix.** The cache has a queue of its own, with one write in flight. Each request of `meridian status` has a timeout of 30 s.
A handshake still waits for the `lineages` file, but only with a peer that has a new lineage, where that is needed for safety.

**Cost.** None.

**Test.** `TestAgentWorksWhileTheWriteOfTheCacheHangs`.
