# A clock or a log index let an obsolete history win

**Found by** the author (a model) of [branches](../design/history-branches.md), who left it as a limit. An independent reader of the promises (a model) noted that no promise may depend on a clock.

**How it showed.** By reading; with the old rules put back, the first three cases show in simulated time. Old disks of a shard's former voters run an obsolete history, which then meets the real one. In four cases the real one could be set aside, or its topology replaced:

| Case | What decided |
|---|---|
| Both had resumed from the same images, and the obsolete one had an earlier clock | The wall times of their branches |
| The images were from before cluster version 5, so the obsolete history logged no branch | The higher configuration index |
| An image ended with a change of members that the real history had abandoned | The same, or the later configuration of the branch |
| The obsolete history had split a shard, and so had a group with a real one's ID | The higher configuration index |

**Cause.** Every fork had to have a winner. But two histories that resume from the same bytes and then move are symmetric, and an index that differs proves a fork, not which side is real.

## Fix

A history now ends only if the branches [prove](../../docs/replication.md#branches) that it is obsolete. Any other proof of a fork is a conflict: the replicas of both stop, and keep everything.

- A branch's time only makes it unique. Its sign says whether the recovery knew the configuration to be committed, which needs no new format: an earlier binary just compares it.
- "No branch" is evidence only if the history would have logged one. Nothing stores the version at which a cluster was created, but only releases from version 5 store the addresses of `init`.
- A topology that has a higher version and a lower cluster version is of another history, and is ignored.
- A topology's branch has the version of the slot map. A node whose obsolete topology has split or merged since exits, before it applies the real one's placements to its own groups of the same IDs.

| The way out | Result |
|---|---|
| A command that names the winner, and a log entry that records it | Not built. It needs a format for replicas and topologies, and one wrong argument would discard the real history |
| `confirm-disk` as that command | Not built. Operators run it by habit, and a node of the obsolete history can have a disk that was never restored |
| The operator stops the other nodes, and `confirm-disk` only resumes (chosen) | No command discards anything, and a mistake just stops the replicas again. So the conflict need not be stored either |

The tests found a further gap. A replica asked each witness once. If that witness had the lower index and no leader yet, nobody tested the higher one, and both histories ran on for good. It now asks again.

**Cost.** Cases that correct clocks used to settle now need an operator, and the real shard is down until then. After images of stopped machines that holds for the topology's caches even if only the real history has moved, because their messages name no configuration.
In a cluster from before version 5, every fork without a shared branch needs one. The steady state is unchanged.

### A shard without a counterpart went on

**Found by** an independent tester (a model), on real processes, in that fix. The images were of stopped machines, and the obsolete history had split or merged. 40 s after contact its new shard still acknowledged mints, beside the real one.

**Cause.** A node exited for a reused shard ID only when its topology was replaced. In a conflict of the topologies nothing stopped that shard: it has no branch, and no replica of the other side to disagree with.

**Fix.** The reply to a conflicting topology says whether its sender has changed shards, and the topology group's members, since the fork. If either side has changed shards, a node stops all its shards, unless only its own side has changed those members.
Stopping only the shards that were created after the fork was rejected: if the real history has merged a shard away, the obsolete one would go on serving it. The members could also order the two topologies, but a lagging cache would then lose. Here a wrong verdict only stops replicas.

**Tests.** `TestShardThatAnObsoleteHistoryHasCreatedStopsAtFirstContact`. The tester's schedules then had 0 of 12 mints acknowledged, for a split and for a merge, while the real shards went on.

### A voter without a leader deleted itself

**Found by** the author (a model) of that fix, by reading. Reproduced on six processes, in a cluster that 6d71639 had created, with images from version 4. The real voters 5 and 6 started one at a time, beside an obsolete history with a higher index.
Both deleted their replicas and took its snapshots: the balance was 263,000 in place of 1,020.

**Cause.** Without branches, only a leader can test a configuration with a higher index. A replica without one took it for its own removal.

**Fix.** Unless the two configurations share a branch, a voter ignores a peer's removal while it could still form a quorum, with those of its voters that its topology has in the group and the removal has not. Once they run, their leader finds the conflict.
The same schedule then stopped both histories, and after the documented steps the balance was 1,020.

| Option | Result |
|---|---|
| Keep the files of every voter that is removed without proof | Rejected. Each dead node that returns to such a cluster would keep a whole replica, and warn of lost actions |
| Ask the other voters to confirm the removal | Rejected. One that is dead would block the node's next replica, which may be the replacement of that very voter |
| Compare the topology with the removal (chosen) | No message and no state. A voter that only lags has no quorum left, since its peers are in the removal or have left the group |

The rule first applied only to clusters from before version 5. An independent tester (a model) then lost a shard in a later one: both histories had split a shard, and a split's child has no branch.
The old disks ran 57a4dd7e, which does not exit for that, and moved their shard 2 to the real nodes. Those deleted theirs, and half the accounts read 51,000 in place of 1,020.
With the rule for every cluster, the tester's schedule deletes nothing, and reads 1,020 once the old disks are stopped and the real ones confirmed.

**Cost.** A removed voter may keep its replica until its node has heard from the topology's leader.
Two removed voters that are both placed in the group again, before either has seen a topology without itself, would wait for each other until one is drained. That is by reading, and needs a growth to five replicas.
Three successive deaths in a cluster without branches were repaired as fast as before.

**Tests.** `TestLeaderlessVoterOutlastsARemovalByAHistoryWithoutBranches`, and `TestLaggingVoterOfAHistoryWithoutBranchesDeletesItself` for the ordinary removal.

### A node did not know of its own split

**Found by** the same tester, on real processes, with the new binary on every node at the contact. The old disks had resumed on 57a4dd7e, were upgraded, and split a shard. Their nodes did not exit, and their shard 2 answered for the real one.

**Cause.** That release records no version of the slot map in a branch, and a completed split leaves no other mark that the node looked for. The tester also suspected a split that the node's cached topology lacks after a crash.
Three kills directly after a split did not show that. With the earlier cache put back on a node without a replica of the topology group, it showed in 2 of 2 runs.

**Fix.** After such a branch, any later change to a shard with a parent counts as its creation. A node also exits if it has created a replica of a shard that its obsolete topology lacks. All those schedules then ended with the obsolete nodes' exit.

**Cost.** After a branch of an earlier release, obsolete nodes also exit if they have only moved a shard of an older split. Real replicas that return from a power loss and hear of the other shard first wait for `confirm-disk`.

**Tests.** `TestSplitIsDetectedAfterABranchOfAnEarlierRelease`, `TestNodeStopsIfItHoldsAShardThatItsObsoleteTopologyLacks`.

### Admitted nodes hid the fork

**Found by** an independent tester (a model), on real processes. The old disks admitted three nodes, which got the IDs of the real voters. After contact, either both histories went on without a warning, or all real voters exited as superseded, with advice to erase them.

**Cause.** The transport judged a peer by its ID and lineage, before any branch was compared. It took two nodes with one ID for an original and its copy.

**Fix.** A node's certificate has a digest of its join key. A peer whose topology has another key refuses it before the lineages see it, and has both sides compare topologies at their client addresses.
It also tells the other nodes of its own history, since no present node knows the addresses of those that an obsolete one has admitted. In a conflict the replicas cannot meet, so the shards stop as after a split.
Admitting the peer for topology messages alone was rejected: every table of a node, and each frame on a detour, names a peer only by its ID.

With two or three admitted nodes, those exited and all others read 1,020. Three schedules with images of stopped machines ended with the obsolete side or both stopped, and with 1,020 after the documented steps.

**Cost.** One hash for each handshake, and one field in a request, which earlier releases ignore. **Tests.** `TestNodeThatAnObsoleteHistoryHasAdmittedEndsInPlaceOfThePresentOne`, on real processes, and `TestConflictingTopologyWithAReusedNodeIDStopsTheShards`.

### A rotation hid the present voters

**Found by** an independent tester (a model), on real processes. The images of the former voters started beside the running real ones, between `authority rotate` and `--finish`. They served stale balances and acknowledged mints for good.

**Cause.** The real nodes' peer certificates were of the new keys, so each of their dials failed in the handshake, and the images learned nothing. A rotation in the obsolete history had the same effect.

**Fix.** After a handshake that fails for a certificate, the dialer asks that node at its client port to fetch its topology. Both fall back on the earlier keys, which both still trust there.
A node whose obsolete history has rotated the keys exits, since the present nodes would never trust it. In the tester's schedule all six nodes then read 1,020, and in its mirror image nodes 1 to 3 exited.

The same tester then rebooted a real voter beside such a history. Its lookup of its own address applied that history's keys, and its peers refused it until its next restart. The lookup now compares the branches first: `TestRebootedNodeTakesNoKeysOfAnotherHistory`.
That schedule then showed that the old disks exited without telling the nodes that they had admitted, which went on answering. A node now tells them whenever a fetched topology shows that its own may be obsolete.

**Cost.** One call every 2 s to each node that fails in that way. After `--finish` the two sides share no key, and no contact is possible: that is [the limit of the fork itself](#no-rule-prevents-the-fork-itself), and the images then accept only credentials that the real cluster has ended.

**Tests.** `TestNodeWithoutSeedsGetsTheTopologyDuringARotation`, on real processes, and `TestNodeStopsIfItsObsoleteHistoryHasRotatedTheKeys`.

### The warning outlasted the other history

An independent tester (a model) saw the warning about two topologies after the other history's nodes had stopped. A node was reported for a minute after its last message. The end of its process now clears that:
on six processes the warning ended at once, in place of after 60 s. A node that vanishes without closing its connections is still reported for the minute. `TestWarningOfAnotherTopologyEndsWithItsNodes`.

## What remains

**An obsolete replica that has committed an abandoned change, but not yet its branch,** looks like a history that never resumed. If it meets a real one that had rebooted before its move, it wins, and the loser's files are kept.
A first test could not reach that state, because one append carries the change and the branch. `TestLimitObsoleteReplicaWinsBeforeItsBranchCommits` also needs several MiB of uncommitted entries after the change, and the loss of the replica's peers between two appends.

No fix was built. That replica's configuration is exactly that of a history which committed the change and never forked, so no receiver can tell them apart. The sender could withhold a configuration that it has committed since its recovery, until a branch follows.
But no branch follows if it has rejoined a running group, and it would then be no witness of a real move, which prevents the much likelier forks. Telling those apart across a restart needs a mark in the log and in the messages, and so a new cluster version.

**Two topologies that are both at version 4 mix**: `TestLimitTopologiesAtClusterVersion4Mix`. The real nodes can then take the obsolete placements, and delete their replicas on that word.
Version 4 stores and sends nothing that differs between a fork and a later version of the same history, and its formats are fixed by 3ff4562. Refusing a higher version would strand every node that has lagged.
`finalize-upgrade` ends the case, also for images from before it: a topology ignores one of a lower cluster version.

**Old disks that run an earlier release** lack these fixes. In the tester's schedule with 57a4dd7e, the obsolete shard 2 still leads after contact, and the status shows it as the shard, on drained nodes. The real replicas wait and log a warning.
After a power loss they have exactly the inputs of old disks whose group has moved on, so they may stop nobody: `TestLimitRebootedVotersDoNotStopAHistoryWithoutBranches`. The same holds for a fork from before version 5.

Nodes of an earlier release also still take a real node for a copy of one that they have admitted, and tell it to exit. It cannot disobey, because a real copy gets the same answer. That has no test: the fault is in a released binary, which no change to this code affects.

By reading, a frame on a detour has no certificate, so an admitted node that still runs could supersede the real one through a relay that is connected to both.

## No rule prevents the fork itself

Take images of all nodes at time T. In one world the power fails at T, and the nodes start again. In another the cluster goes on, grows, moves the shard to the new nodes, loses contact with those, and the images start.
The images have the same bytes and get the same messages in both. A rule that resumes in the first resumes in the second.

- A clock only measures the outage, and a long power loss is as likely as a restore.
- Nothing that the real history writes after T reaches the images. A mark outside the disk, like the position file, does not survive the reboot that both worlds have.
- Reserving the future nodes in advance, so that the images wait for them, makes the first world wait for nodes that do not exist.

So the only rule that never forks waits for an operator after every loss of power. That operator has to confirm every disk each time, and cannot see the difference either unless they made the restore. A witness outside the cluster would be a new dependency of every recovery.

## Tests

`replica/conflict_test.go`, `topology/conflict_test.go`, and `TestLimitOldDisksThatKnowNoPresentVoterRunAnObsoleteHistory` for the fork itself.
The simulator's `fork` target now sets the old disks' clocks back in every schedule, and fails if the histories stop although their branches order them. 2,000 seeds passed, 311 of them with a conflict.
The exhaustive model has wrong clocks and abandoned changes too: in 2,269,176 forks the obsolete history never wins. The old ranking is the planted bug `clocks-rank-branches`.

Seven real processes ran four schedules, once or twice each, with right clocks. The real balance was 1,020, and the obsolete one 51,000.

| Images | The obsolete history | Result |
|---|---|---|
| Without a reboot of the real nodes | Moved a voter | It ended, and all seven nodes read 1,020 |
| The same, and the real history split the shard | Split it too, with the same new ID | Its four nodes exited. The real shards went on with 1,020, and the audit passed |
| The real nodes rebooted too | Did not move | Its replicas ended, and the status named the two topologies |
| The same | Moved a voter | Both stopped. After the documented steps the balance was 1,020, and the audit passed |

`TestObsoleteHistoryEndsAtFirstContact` ran at version 4, and so tested the index rule. It now runs at version 5, and `TestNoIndexOrdersAForkFromBeforeClusterVersion5` has the forks without branches.
