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

**Fix.** A heartbeat response has the first and the last index of its sender's log. If a less damaged member waits for a snapshot, the leader transfers to an equally damaged voter that has the member's next entry.
A failed machine accepts a transfer from another failed one. The election is Raft's, unchanged. Rotating the leadership without the indexes was rejected, because it would never end if no log has the entry.

**Cost.** Two integers in each heartbeat response.

**Not fixed.** A leader with latent damage does not transfer to a failed machine that has the entries, and a failed leader transfers to a voter with latent damage that lacks them. The shard then serves, but is not repaired.
The opposite choice would stop the service for the catch-up, and for good if the intact replica's disk is full. `TestKnownIssueIntactReplicaNeedsTheLogOfAFailedFollower` shows it.

**Tests.** `TestOnlyIntactMachineCatchesUpWhicheverFailedReplicaIsElected` and `TestLeaderWithLatentDamageTransfersToTheLogThatTheIntactMachineNeeds` fail without the fix.
`TestDamagedLeaderStaysIfNoLogHasWhatTheIntactMachineNeeds` checks that the transfers end.
