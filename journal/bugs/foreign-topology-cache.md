# Another cluster's cache replaced the topology

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A machine joined with the `topology` file of another cluster. All nodes adopted that topology, and 7 of 10 accounts had no shard.

**Cause.** The cache was compared with the node's identity by version alone, and every node takes a higher version from any other.

**Fix.** A cache with another cluster ID counts as damaged. A join deletes `topology`, `lineages` and `superseded` first.

Caches that an earlier release has already mixed carry the right cluster ID, and nothing in them tells the foreign records from the real ones.
The topology group's log is intact: stop all nodes, delete `topology` on each, and start them.

**Cost.** None.

**Test.** `TestCacheOfAnotherClusterIsIgnored`.
