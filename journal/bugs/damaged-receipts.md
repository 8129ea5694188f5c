# Snapshots spread a damaged archive receipt

**Found by** an independent tester (a model) of replication and storage. One byte of the leader's receipt was damaged, and the other two nodes were replaced one at a time.
Both copied the receipt, and the first export then destroyed the shard.

**Cause.** Receipts were exported, but were in no list of files to verify. A reviewer (a model) also noticed that any error of reading one, such as `EMFILE`, counted as corruption.

**Fix.** Receipts are in the [one list](missing-history-file.md) that the scrub, snapshots and backups verify. Only a wrong checksum or a missing file is corruption.

That alone would strand a cluster in which an earlier release has already spread the damage: no replica could send a snapshot or a backup again. So each log checks its
receipts once after it opens. It recomputes a damaged one from the local segment. Without that, it lists the archive's objects with the segment's number, which other
shards share, and takes the one whose digest agrees with the receipt in at least 16 of 32 bytes. A receipt that is beyond that is reported as damage.

**Cost.** One read of 37 bytes for each archived segment at each start, in the background. A repair lists the archive.

**Tests.** `TestScrubAndExportFindDamageInEveryFile` and `TestLackOfDescriptorsFailsOnlyTheQuery` fail on a3c38c8. `TestDamagedReceiptsAreRepairedAfterAnOpen` covers the repair.
