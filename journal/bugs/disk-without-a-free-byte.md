# A disk without a free byte blocked the recovery from a power loss

**Found by** an independent tester (a model) of the cluster.

**How it showed.** All three nodes were up, one with 0 bytes free. The two healthy replicas stayed suspect, and the shard answered `NO_QUORUM`.

**Cause.** A shard's machine writes when it opens, and that write waited for space. Raft started only after the open, so the replica answered no probe.

**Fix.** After 1 s of such a wait, Raft starts as with a failed machine: the replica answers probes, votes and passes its log on. It takes no entry or
snapshot. Once the open has returned, the replica closes the machine and opens it in the ordinary way.
A reserve file was considered, but whatever has filled the disk could take the released space.

The first start after an upgrade from 6646bba exited on such a disk, because it could not rewrite the log's format file. It now deletes a spare segment for that
(`TestVersion1LogOpensOnADiskWithoutAFreeByte`). An independent tester (a model) of storage and upgrades found that it still exited without a free inode, and lost a spare segment at each start:
the paced deletion keeps a file open while the disk has free bytes. That deletion now bypasses the pacing (`TestVersion1LogOpensOnAFullDiskWhoseDeletionsAreDeferred`).

**Cost.** The recovery takes 1 s longer, and the machine opens twice. The write-ahead log must still have room in its allocated files.

**Test.** `TestDiskWithoutAFreeByteDoesNotBlockTheRecoveryFromAPowerLoss`.
