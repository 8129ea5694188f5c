# Nodes that advertised one address got no warning

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** With the address of a load balancer as the `--advertise` of every node, each backup failed, and the status had no warning.

**Cause.** A backup needs each leader at its advertised address. The nodes report a wrong address only after two consecutive failures, and a load balancer sometimes leads to the right node.

**Fix.** The status compares the addresses of the live nodes, and names `--certificate-host`. Backups still fail until the flags are corrected. Refusing such nodes would have stopped a running cluster at its upgrade.

**Test.** `TestStatusReportsLiveNodesWithOneClientAddress`.
