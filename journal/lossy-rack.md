# A lossy rack with half of the nodes kept its leaders and clients

**Found by** an independent tester (a model) of the transport.

**How it showed.** With racks a, b, c, c and 10% loss around c, calls waited 17.2 and 9.3 s.

**Cause.** The [rule for a lossy node](lossy-node.md) compared counts of lossy links, and every node had two.

**Partial fix.** A node is also lossy if its other links reach the majority of no shard, while its peers can serve all shards without loss. Calls still waited
2.8 and 2.4 s, above the target of 2 s. That remainder was not traced.

**Test.** `TestHalfWithoutAMajorityIsLossy`.
