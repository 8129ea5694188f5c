# A transient read error on all replicas marked them damaged until a restart

**Found by** an independent tester (a model), who failed the history's reads on all three nodes for 4 s. No snapshot was sent afterwards, and a drain waited.

**Cause.** Only a replica that had lost its machine [retried its files](unreadable-file-stopped-every-start.md). Latent damage ended only with the snapshot of an undamaged leader.

**Fix.** While no undamaged leader exists, a replica whose only latent damage is a read error exports a checkpoint, which verifies its files, and deletes the export. Success ends the damage.
Opening the machine again was rejected: it interrupts a working shard, may fail on the same sector, and proves nothing about the files. A timeout alone would hide a bad sector from the operator.

**Cost.** Each attempt reads the replica's files up to the first error, and delays its checkpoints as a snapshot does. The interval doubles from 5 s to 10 minutes.

**Tests.** `TestLatentReadErrorOnAllReplicasEndsOnceTheFilesAreReadable`, `TestFollowersWithLatentReadErrorRepairADamagedLeader` and `TestDamageAfterALatentReadErrorRemains`.
