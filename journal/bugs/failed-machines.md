# A replica gave up its vote at the first bad byte

**Found by** an independent tester (a model) of replication and storage. Two of three replicas had one damaged byte each, in different history pages. One `export` made the
leader give up its ID, the feed retried on the next leader, and that one did the same. The shard was gone, although all three logs and one state were intact.

**Cause.** Every `ErrCorrupt` abandoned the replica. Only the scrub and the verification of snapshots asked whether the group could spare it.

**Fix**, in two parts.

1. A query, the audit, a merge, a compaction and the archive change no state. Damage now fails only that work, and is [latent damage](../design/disk-faults.md): the replica
   goes on, and passes on the leadership. Heartbeat responses carry the damage, so a leader never transfers to a replica that is as damaged as itself.
2. A machine that needs a corrupt file to open or to apply is closed, and nothing else. The replica keeps its ID, log and vote, answers no caller, and gets a snapshot from the leader,
   which it installs beside its log. If it has the longest log, it campaigns after 1.5 s without a leader, serves nothing, and transfers once another voter has that log.

Raft needs the term and the configuration of the checkpoint, which only the machine's files held. The descriptor in the write-ahead log now has them too.

The first version still rebuilt latent damage as before: the leader let one replica at a time give up its ID. In one of the first repeated runs with damage on all three replicas, the leader
released one, and then found its own damage. No replica could send a snapshot, and the shard stayed at two voters for good. Every kind of damage is now repaired by a snapshot under the same ID,
which also works while another node is down. The replica keeps its log from the snapshot's entry during the download, and accepts no entries for a moment so that its writes end before the switch.
`TestDamageThatIsFoundOnEveryReplicaInTurnCostsNoVote` and `TestDamagedReplicaIsRebuiltUnderLoad` cover that.

A closed machine saves no checkpoint, so its entries would keep the node's whole log. They are released at 2 GiB if the leader has a working machine. If no replica has one, the
log is kept and grows, because it may be all that is left.

**Cost.** A new record kind in the write-ahead log, so an earlier release refuses the directory. A shard with a damaged file on every replica serves actions, but
a query that needs the leader's damaged page fails until the leadership moves, and no replica can be rebuilt.

A descriptor of an earlier release lacks the checkpoint's configuration until the machine has opened once: see [first-open-after-upgrade.md](first-open-after-upgrade.md).

**Not fixed.** A vote that an earlier release has given up cannot be taken back: the surviving replica may lack committed entries.

**Tests.** `TestQueryThatFindsDamageCostsNoQuorum` runs real processes with damage on one, two and all replicas. `TestFailedMachinesOfAllButOneReplicaAreRepaired`,
`TestPowerLossThatDamagesAllButOneMachineLosesNothing` and `TestGroupWhoseMachinesAllFailedAnswersNothingAndKeepsItsData` cover 3 and 5 voters in simulated time. The simulator has the fault `corrupt-machines`.
