# Nodes that advertised one address got no warning

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** With the address of a load balancer as the `--advertise` of every node, each backup failed, and the status had no warning.

**Cause.** A backup needs each leader at its advertised address. The nodes report a wrong address only after two consecutive failures, and a load balancer sometimes leads to the right node.

**Fix.** The status compares the addresses of the live nodes, and names `--certificate-host`. Refusing such nodes would have stopped a running cluster at its upgrade.

A backup now calls each such node at an address of the credentials at which that node has answered, as its certificate shows. If it knows none, the error names the node and the address.
Opening connections to the load balancer until each node has one was rejected: a reconnection would silently lead elsewhere. With a shared address, the command waits for all nodes' statuses until it has found each node.

**Tests.** `TestStatusReportsLiveNodesWithOneClientAddress`, `TestBackupsReachNodesThatAdvertiseOneAddress` and `TestLeaderThatIsOnlyKnownByASharedAddressIsReported`. The tester's script now gets a backup.
