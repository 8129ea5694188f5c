# Without a leader, the backup did not read a drained node's entries

**Found by** an independent tester (a model) of [an earlier fix](moves-during-a-store-outage.md).

**Symptom.** While the bucket was down, node 4 joined and node 1 was drained. Then nodes 2 and 3 were lost. Nodes 1 and 4 together had every entry, but the restore lacked 3,595 of 3,604 acknowledged actions.

**Cause.** The command asked for a removed replica only after a leader's `OutOfRange`. And a node that cannot check revocations served a known connection only up to the commit indexes of its present replicas.

**Fix.** Without a leader, the command asks every node once the followers have no further entry. A connection's grant also covers the removed replicas, as of when the node was last current. The tester's case then restored every action (one run).

**Cost.** One concurrent call to every node for each shard without a leader and each attempt.

**Tests.** `TestRemovedReplicaIsReadWithoutALeader` fails without the first change, and `TestDrainedNodeServesTheBacklogOfAShardWithoutALeader` without the second.
