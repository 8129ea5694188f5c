# A revoked join token got the root keys from a node that was cut off

An independent tester (a model) of upgrades, restarts and rotation revoked a join token while one node was cut off, and called `ExchangePeerAddresses` with it there. The response had the topology, which has the authority's keys after a rotation.

**Cause.** Join tokens skip the wait for revocations, because the leader checks a join. The exchange of addresses needs no leader, and was written before the topology had keys.
`Join` also answered an initial voter's `join_key` without the leader, until the topology group has formed, and the same response had that key.

**Fix.** Only a member's own token gets the topology or may state an address. Any other caller needs the leader, and gets the addresses alone. A member's token has the join role and no expiry, and is not in the topology.
That is the form that every release signs, so mixed clusters still find each other; a new marker would have broken that. `CreateCredential` refuses that form, since a stale node would lack the record.
An initial voter gets its identity without the leader only with a token that the node has as valid.

A wait for a fresh topology was rejected: nodes that are cut off together count as fresh, and the exchange exists for a cluster without a leader.

**Cost.** A join credential without an expiry can no longer be created over gRPC. One that an earlier release created counts as a member's on a node that has been cut off since before its creation.

**Test.** `TestJoinTokenGetsNoTopologyFromAnExchangeOfAddresses`.
