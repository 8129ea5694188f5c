# A restored node exited when it had lost a replica's directory

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** After the backup was deleted, a node without one replica's directory exited at every start, asking for the backup.

**Cause.** Until the log is first truncated, the stored descriptor says that the replica starts from its genesis, which for a restored shard is the backup. Only a remaining history directory marked the loss as corruption.

**Fix.** If the backup cannot be read and the replica's log has entries, the replica has had its state, and is rebuilt from its peers. Writing the descriptor at the first checkpoint would not have helped a node that is in this state already. A first start without the backup still exits with its path.

**Cost.** Nothing.

**Tests.** `TestRestoredReplicaIsRebuiltWithoutTheBackup`.
