# The only intact replica could not catch up

**Found by** an independent reviewer (a model) of the tests, with seed 3189 of the simulator's `replica` target. Seed 50004748 of the `ledger` target, one of 6,000 at 4ca16dc, ended in the same state.

**How it showed.** One replica lagged while the other two saved a checkpoint and truncated their logs. Both their machines were then damaged, and the shard never recovered.

**Cause.** Only a leader kept its log for a lagging member. The intact replica so needed a snapshot, which only a damaged machine could have sent.

**Fix.** Each heartbeat names the last entry that all members have stored, and followers keep the later ones, within the leader's limit. Making the simulated fault wait for the lagging replica
would have hidden the bug. A replica that lags by more than that limit, or whose peers' disks were full, is no copy of the recent entries: damage to all others then needs a restore.

**Cost.** While a replica is down, the logs of all its peers grow to the limit, and not only that of its leader.

**Test.** `TestOnlyIntactMachineCatchesUpFromTheLogOfAFormerFollower`.

## The first retained entry was lost at a restart

**Found by** an independent tester (a model) of the cluster. A node missed a split, and the other two restarted with a damaged table each. Both logs had every entry that the intact replica lacked, and the shard never recovered.

**Cause.** The term of the entry before the retained ones was not stored. A replay therefore gave up the first retained entry, to use it as the base. A lagging replica needs exactly that one if it
is the group's first, or the first in its segment.

**Fix.** Each release of segments, and each installed snapshot, stores the base's ID. A log that starts at the group's creation has the initial term. Keeping the base's own segment was rejected: an idle group
would keep it, and the whole log after it, up to the limit.

**Cost.** A record of a few bytes for each group at each release.

**Tests.** `TestOnlyIntactMachineCatchesUpFromTheFirstRetainedEntry`, `TestReplayKeepsTheFirstEntryOfAGroup`.

## The damaged replica with the shorter log led for good

**Found by** an independent tester (a model) of storage and upgrades. Of two damaged replicas, one had the entries that the intact one lacked. The other had released them, as a follower of a3c38c8 or
on a full disk. The shard recovered only if the first won the election.

**Cause.** A damaged leader transferred only to a less damaged voter with the whole log. It did not know where the others' logs start.

**Fix.** A heartbeat response has the first and the last index of its sender's log. If a member waits for a snapshot, the leader fetches the entries from a member that has them,
512 KiB at a time, and sends them on as its own appends. The source answers only if its log has the base of the leader's log, so by Raft's log matching these are the entries that the leader released.

**The first fix** (7ebd1f6) transferred the leadership to an equally damaged voter with the entries. That left a leader with latent damage and a failed follower unrepaired: a transfer to the follower would
have stopped the service for the catch-up, and for good if the intact replica's disk is full. The fetch covers both cases, so the transfer is removed.

**Cost.** Two integers in each heartbeat response, and two new messages, which are never sent to a node of an earlier release. The entries cross the network twice, with one append in flight.
While the member accepts none, one append a second is wasted.

**Tests.** `TestIntactReplicaCatchesUpFromTheLogOfAFailedFollower`, `TestFetchOfReleasedEntriesSurvivesARestartOfAnyNode`, `TestDamagedLeaderServesWhileTheIntactReplicaHasNoSpaceForFetchedEntries` and, on real
processes, `TestOnlyIntactReplicaGetsItsEntriesFromAFailedFollower` fail without the fetch. `TestOnlyIntactMachineCatchesUpWhicheverFailedReplicaIsElected` and
`TestLeaderWithLatentDamageUsesTheLogThatTheIntactMachineNeeds` cover equally damaged replicas.

## The missing entries were in two overlapping logs

**Found by** an independent tester (a model) of the cluster, by reading. It was reproduced in simulated time only.

**Cause.** A source must have the base of the leader's log. With five replicas, the only log with the intact replica's next entry could end before that base. Its replica was damaged, so the leader fetched nothing for it.

**Fix.** A damaged leader fetches for every member that needs it. The lagging source thus catches up first.

**Cost.** The traffic of those fetches.

**Test.** `TestIntactReplicaCatchesUpFromTwoOverlappingLogs`.
