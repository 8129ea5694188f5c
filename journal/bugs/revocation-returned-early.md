# `credential revoke` returned before a node had the revocation

**Found by** an independent tester (a model) of the cluster.

**How it showed.** One node's peer connections were reset for 0.4 s. The command succeeded within 0.25 s, and 56 of 96 later mints committed through that node.
As the tester suspected, an isolated node also served `ConfirmDisk` and `Backups` to a revoked operator.

**Cause.** `AwaitDistribution` counted a failed request as an answer, and a lost connection fails one at once. Those two services pass neither the router
nor the topology group's leader, which had the only checks.

**Fix.** The request is repeated until the node answers or the silence timeout has passed. Both services refuse calls while the node may lack a revocation.

**Cost.** A revocation takes 2.1 s while any node is down. A node that reaches no other serves no backup, except [its log to one that was connected before](last-node-refused-its-log.md).

**Tests.** `TestRevocationWaitsForANodeThatRefusesConnections`, `TestIsolatedNodeRefusesARevokedOperator`.
