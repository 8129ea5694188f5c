# A restored shard acknowledged actions while one replica had its state

**Found by** an independent tester (a model) of the backup tools. It was a regression of [b8b8241](restored-node-killed-during-its-copy.md), and in no release.

**Symptom.** A replayed backup was only on the first of three nodes. The others exited and were started again. A mint on each of 12 shards was acknowledged, and the first machine was lost 1 s later. 7 shards had no state left, and the nodes refused a second replay as another backup.

**Cause.** A replica without its initial state started as one with a failed machine, which acknowledges entries. One replica with the state could thus commit before it had sent any snapshot.

**Fix.** A replica without a machine that has neither logged an entry nor installed a snapshot accepts no entries and does not campaign. It still votes, so a replica with the state can lead and send it a snapshot of the initial state. Its log stays empty until then, so the condition survives a restart without a new record.

**Cost.** If a majority lacks the backup, a shard is unavailable until its snapshots have arrived. A node sends two at a time ([measurements](initial-snapshot-was-postponed.md)).

**Two leads that lose nothing.** An independent tester (a model) named both. Each was run once on three processes, of which two lacked the backup.

| Lead | Result |
|---|---|
| The only replica with the state has latent damage, and so sends no snapshot | Reads and actions got `CODE_NO_QUORUM`, so the backup still had everything. After one other node was restarted with the backup, the shard served, the two other replicas were rebuilt, and the audit passed. |
| The replicas without a state reboot, and then the first node is lost | Reads and actions got `CODE_NO_QUORUM`, and no empty shard served. With the backup the two still waited for the first node, as after any reboot during an outage, and `status` named `confirm-disk`. After that command the shard had every record. |

**Tests.** `TestReplicaWithoutItsInitialStateCountsTowardNoCommit`. For the leads, `TestLatentDamageOfTheOnlyStateIsRepairedFromASecondInitialState` and `TestRebootedReplicasWithoutAStateCommitNothing`.
