# The loss of a rack during a move

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A node joined in rack a, and rack a failed during the balancing. Shards were left with the voters `1 (unreachable), 2, 3, 4 (unreachable)`, and no command helped.

**Cause.** The leader promoted the target of a move, and removed the source later. With three racks the two always share a rack, which then held two of four voters.
Removing first is no better: it leaves two voters, and the loss of either other rack stops the shard.

**Fix.** The two are exchanged through a joint configuration. The replica layer knows no racks, so it keeps a simpler rule: a new voter set is on the nodes of the
placement, or on the nodes of the old set. A suspect replica probes both sets, and a trusted quorum is a majority of each. A split waits for the end of a joint
configuration, because the child would start with both sets as one. `TOLERATES` counts racks in each set. A move that an earlier release left with four voters ends by one removal.

Joint consensus alone was not enough. The library applies a change when a replica learns of its commit. If the leader fails just then, the longest log can belong to
a replica that does not know that it may campaign, or that it has been removed, and it votes for nobody else. Replicas without a leader now send their
last committed entry with their membership query. The old scheme had the same window, which [recovery.md](../design/recovery.md) lists among its limits.

**Failed attempts.** The first version made any exchange that kept the number of voters. The simulator lost a group in 1 of 1,500 seeds, where two voters were exchanged
for two, and then in 3 of 6,000, where four were exchanged for four. Each time a healthy voter went for a rebuilt one, although the set could soon have had both. An incomplete set now keeps
a voter unless that is lost or has been silent for 30 s.

**Cost.** A move has as many changes as before. Log entries can have the type `EntryConfChangeV2`, and a checkpoint's metadata has version 2, which earlier releases refuse.
A replica that is lost during a move stays a voter until its replacement has caught up.

**Tests.** `TestLossOfAnyRackAtAnyStepOfAMoveLeavesAMajority` (3 and 5 replicas, also with a dead or a rebuilt one), `TestNewVoterLearnsOfItsPromotionWithoutALeader`,
`TestIncompleteVoterSetKeepsItsHealthyVoters` and `TestMoveThatWasLeftWithFourVotersFinishes`. In the recovery model, `TestJointMovesNeedTheirRules` loses a commit if a suspect replica probes
only one of the sets. The simulator has the fault `interrupted-move`, and checks the size of each voter set.
