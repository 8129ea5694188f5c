# A machine that did not open at the first start after an upgrade cost its vote

**Found by** the developers (models), by reading. It was a known issue.

**How it showed.** Three nodes of a3c38c8 were stopped, rebooted and upgraded. With the replicas' directories deleted on two of them, those gave up their IDs, and every shard was lost
although all logs and one state were intact. With 0 bytes free on one, a shard's other two replicas stayed suspect until space was freed.

**Cause.** Raft starts without a machine from the term and the configuration of the checkpoint in the descriptor. Earlier releases kept those only in the machine's files.

**Fix.** The replica asks the nodes of the placement, and any peer that sends it a message. The peer names a committed entry at or near the checkpoint, and its own configuration. The replica
starts from that entry, and skips the changes in its log that the configuration already has. Until a peer answers it keeps its ID, log and files.

Two other designs were rejected by reasoning. A shard's checkpoint is a row of its store, so a read-only open would not help when the store is the damaged part. Starting without a configuration
would let the replica vote, but not campaign with the longest log or answer a probe.

**What remains.** If the replica's log has no committed entry whose term it knows, and the peer has already truncated an entry that the replica lacks, a failed replica still gives up its ID. A quorum of
the others holds that entry. If the peer has truncated the checkpoint's entry and the replica's log starts right after it, a replica that only waited for space is rebuilt from a snapshot.

**Cost.** Two message kinds. The start waits for one peer whose Raft runs.

**Tests.** `TestMachinesThatFailAtTheFirstStartAfterAnUpgradeKeepTheirVotes` and the four tests of upgrades in `peer_checkpoint_test.go` fail without the fix.
