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

## What remains

- Between the commit of an abandoned change and that of its branch, one round trip later, an obsolete replica looks like a history that never resumed. If it meets a real one that had rebooted before its move, it wins. The loser's files are kept.
- A replica without a leader still deletes itself on the word of a configuration with a higher index, unless it has proof of a fork. Without branches, as at version 4, it may have none.
- Two topologies that are both at version 4 mix.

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
