# One unreadable table stopped its node, and every later start

**Found by** an independent tester (a model), who failed the reads of one table or history segment with `EIO`.

**Cause.** Only the scrub and the history's queries took `EIO` for damage. The store, a compaction, a checkpoint and every open passed it on unmarked, which stops the node.

**Fix.** `diskio.CheckedFS` is below all users of the data directory. It repeats a read of a replica's file twice, and then marks the error as corruption. The write-ahead log is
excluded: corruption discards it, so a transient error on several nodes could lose committed entries. Marking at each caller was rejected, since that is how the callers came to differ.

Two rules keep a transient error from costing the last intact copy, or from needing an operator:

- A failed replica used to release its log while the leader had a machine. If that leader had latent damage, the followers' intact files became useless. After a read error it releases nothing.
- While no undamaged leader exists, such a replica opens its own files again every 5 s. An error on all replicas would otherwise stop the shard until a restart.

**Cost.** A failed read takes 110 ms longer. After a read error the node's log grows until the snapshot arrives. A replica does not vote while it opens its files again.

**Tests.** `TestNodeStartsAndRebuildsAReplicaWithAnUnreadableFile`, `TestOnlyALastingReadErrorOfAReplicaIsCorruption`, `TestTransientReadErrorOnAllReplicasLosesNothing` and
`TestFollowersWithTransientReadErrorRepairADamagedLeader`.
