# A restored shard acknowledged actions while one replica had its state

**Found by** an independent tester (a model) of the backup tools. It was a regression of [b8b8241](restored-node-killed-during-its-copy.md), and in no release.

**Symptom.** A replayed backup was only on the first of three nodes. The others exited and were started again. A mint on each of 12 shards was acknowledged, and the first machine was lost 1 s later. 7 shards had no state left, and the nodes refused a second replay as another backup.

**Cause.** A replica without its initial state started as one with a failed machine, which acknowledges entries. One replica with the state could thus commit before it had sent any snapshot.

**Fix.** A replica without a machine that has neither logged an entry nor installed a snapshot accepts no entries and does not campaign. It still votes, so a replica with the state can lead and send it a snapshot of the initial state. Its log stays empty until then, so the condition survives a restart without a new record.

**Cost.** If a majority lacks the backup, a shard is unavailable until its snapshots have arrived. The first one waits for `logProgressTimeout`, 2 s, and a node sends two at a time: 12 shards of 8 MB took 24 s in one run.

**Test.** `TestReplicaWithoutItsInitialStateCountsTowardNoCommit`.
