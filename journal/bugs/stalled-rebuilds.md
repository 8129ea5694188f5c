# Two stalled replicas blocked the rebuild of a shard

**Found by** an independent tester (a model) of the cluster.

**How it showed.** The target of a move filled its disk, and the shard tolerated no failure although its rack had an empty node. With five replicas, a node died while its own lost replica
was rebuilt, and the replica of a second dead node then never moved to its rack's spare.

**Cause.** The controller knew of a lack of space only from a refused download, and a node with a full disk starts none. It let nothing else move while a replica was incoming, and could end that wait only by returning
the replica to its old voter, which a rebuild on the same node does not have.

**Fix.** A node with a full disk lacks the space for each replica that it has lost or that is not yet a voter. If a stalled replica replaces no voter, the replicas of other dead nodes move.

**Cost.** A disk that is full only for a moment restarts the moves to it elsewhere.

**Tests.** The four in `internal/cluster/topology/stalled_move_test.go`.
