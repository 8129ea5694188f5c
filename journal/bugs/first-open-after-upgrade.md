# A machine that did not open at the first start after an upgrade cost its vote

**Found by** the developers (models), by reading. It was a known issue.

**How it showed.** Three nodes of a3c38c8 were stopped, rebooted and upgraded. With the replicas' directories deleted on two of them, those gave up their IDs, and every shard was lost
although all logs and one state were intact. With 0 bytes free on one, a shard's other two replicas stayed suspect until space was freed.

**Cause.** Raft starts without a machine from the term and the configuration of the checkpoint in the descriptor. Earlier releases kept those only in the machine's files.

**Fix.** The replica asks the nodes of the placement, and any peer that sends it a message. The peer names a committed entry at or near the checkpoint, and its own configuration. The replica
starts from that entry, and skips the changes in its log that the configuration already has. Until a peer answers it keeps its ID, log and files.

Two other designs were rejected by reasoning. A shard's checkpoint is a row of its store, so a read-only open would not help when the store is the damaged part. Starting without a configuration
would let the replica vote, but not campaign with the longest log or answer a probe.

**What remains.** If the peer has truncated the checkpoint's entry and the replica's log starts right after it, a replica that only waited for space is rebuilt from a snapshot.

**Cost.** Two message kinds. The start waits for one peer whose Raft runs.

**Tests.** `TestMachinesThatFailAtTheFirstStartAfterAnUpgradeKeepTheirVotes` and the four tests of upgrades in `peer_checkpoint_test.go` fail without the fix.

## The intact replica did not know that its last entry was committed

**Found by** an independent tester (a model) of storage and upgrades. The intact node had failed at the end of a log segment, and the two others were damaged at the upgrade. No election ever started.

**Cause.** The others needed the term of the entry before their logs, which was the intact replica's last. It answered only up to its stored commit index, which was lower and could not rise without a leader.

**Fix.** The query names that committed index, and a term whose leader had the entry: the term of the first retained entry or, with an empty log, the replica's own. A peer with an entry of that term at or after the index
has that leader's log up to there, so it answers with its entry. Answering with any last entry was rejected: a later leader may have overwritten it, and the group would commit the wrong one.

**Not fixed.** If an election came right after the intact replica's last entry, no term matches, and the files are the same as if that entry had been overwritten. The replicas then wait and discard nothing:
`TestKnownIssueUpgradeWithDamageAfterAnElectionAtTheLogsBase`. They also wait if an entry between the peer's commit index and that index changes the configuration.

**Cost.** None on the wire; the message had the field.

**Tests.** `TestIntactReplicaWhoseLastEntryIsThePeersBaseStartsThemAtAnUpgrade` fails without the fix. `TestOverwrittenEntryOfAPeerIsNotTakenForTheBaseAtAnUpgrade` guards the safety.

## A lagging, failed replica gave up its ID

**Found by** the same tester. The replica's log was empty, and its peers' logs started one entry later. After a reboot of all nodes, the topology group then waited for `confirm-disk`.

**Cause.** With no committed entry in common with the peer, the replica had no term to start from.

**Fix.** It stores the peer's committed entry as its checkpoint and clears its log, like a replica whose machine failed right after a snapshot. Its log lacked that entry, so it had no later committed one,
and its vote only becomes stricter. It serves nothing until a snapshot arrives.

**Cost.** The replica's old files are of no use even if they become readable. That was so before.

**Test.** `TestFailedReplicaThatLagsBehindThePeersLogsKeepsItsIDAtAnUpgrade` fails without the fix.
