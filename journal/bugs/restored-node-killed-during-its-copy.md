# A node that was killed during a restore exited at every start

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One of four initial nodes was killed while it copied a shard. The cluster rebuilt its replicas elsewhere, and the backup was deleted. The node then exited at each of 3 starts with "the initial state cannot be read". Nothing was lost.

**Cause.** Only entries in the replica's own log counted as evidence that its group had had the state. Without any, the node stopped before it could get a snapshot or learn of its removal.

**Fix.** Such a replica logs the error and waits without Raft. A peer's message makes it start as a damaged replica, which gets a snapshot and [logs no entry before it](restored-shard-committed-with-one-state.md). A removal, or an invitation to a new replica, deletes it. After 30 s without any of these the node exits as before. The process that creates the replica of a new group still exits at once.

To treat the error as damage at once was rejected: nodes that all lack the backup, as before a mount appears, would run without a state and never read the backup again.

**Cost.** If no node can read the backup, each start after the first takes 30 s to exit.

**Tests.** `TestMemberWithoutItsInitialStateGetsASnapshot`, `TestFormerMemberWithoutItsInitialStateIsDeleted`, `TestNodesStopWhileNoReplicaHasTheInitialState`.
