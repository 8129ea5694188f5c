# A replica gave up its vote at the first bad byte

**Found by** an independent tester (a model) of replication and storage. Two of three replicas had one damaged byte each, in different history pages. One `export` made the
leader give up its ID, the feed retried on the next leader, and that one did the same. The shard was gone, although all three logs and one state were intact.

**Cause.** Every `ErrCorrupt` abandoned the replica. Only the scrub and the verification of snapshots asked whether the group could spare it.

**Fix**, in two parts.

1. A query, the audit, a merge, a compaction and the archive change no state. Damage now fails only that work, and is [latent damage](disk-faults.md): the replica
   goes on, and passes on the leadership. Heartbeat responses carry the damage, so a leader never transfers to a replica that is as damaged as itself.
2. A machine that needs a corrupt file to open or to apply is closed, and nothing else. The replica keeps its ID, log and vote, answers no caller, and gets a snapshot from the leader,
   which it installs beside its log. If it has the longest log, it campaigns after 1.5 s without a leader, serves nothing, and transfers once another voter has that log.

Raft needs the term and the configuration of the checkpoint, which only the machine's files held. The descriptor in the write-ahead log now has them too.

| option for the second part | |
|---|---|
| Keep the vote until the leader releases the replica, as for latent damage | Not built. It lowers the fault tolerance during each rebuild, and repairs nothing while another node is down. |
| Install a snapshot under the same ID (chosen) | No quorum is lost at any step. |

A closed machine saves no checkpoint, so its entries would keep the node's whole log. They are released at 2 GiB if the leader has a working machine. If no replica has one, the
log is kept and grows, because it may be all that is left.

**Cost.** A new record kind in the write-ahead log, so an earlier release refuses the directory. A shard with a damaged file on every replica serves actions, but
a query that needs the leader's damaged page fails until the leadership moves, and no replica can be rebuilt.

**Not fixed.** A descriptor of an earlier release lacks the checkpoint's configuration until the machine has opened once. A machine that fails at the very first start after the upgrade
therefore still gives up its ID, unless its log reaches back to the creation of the group. The configuration cannot be guessed, since a wrong one changes the quorum. A vote that an earlier release has given up cannot be taken back
either: the surviving replica may lack committed entries. `TestKnownIssueMachinesThatFailAtTheFirstStartAfterAnUpgradeGiveUpTheirVotes` shows the first.

**Tests.** `TestQueryThatFindsDamageCostsNoQuorum` runs real processes with damage on one, two and all replicas. `TestFailedMachinesOfAllButOneReplicaAreRepaired`,
`TestPowerLossThatDamagesAllButOneMachineLosesNothing` and `TestGroupWhoseMachinesAllFailedAnswersNothingAndKeepsItsData` cover 3 and 5 voters in simulated time. The simulator has the fault `corrupt-machines`.
