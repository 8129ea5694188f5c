# A damaged replica released the entries that the only intact one needed

**Found by** the simulator, with `ledger` seed 7310371 at fa16a67.

**How it showed.** One replica had just installed a snapshot and lagged by 48 entries when the other two were damaged and restarted. The shard never had a serving leader again.

**Cause.** The leader had those entries, because it keeps four times the log's limit for a member that gets a snapshot. After its restart it was a follower, applied the plain limit, and released them.

**Fix.** A replica whose machine has failed, or has not opened yet, keeps everything that the slowest member may lack. A full disk still releases them.

**Not fixed.** If the intact replica lagged by more than the limit of 4 GiB before the damage, no log has the entries. Keeping them without a limit would fill the disks during each long outage of one node.

**Cost.** A damaged replica keeps up to 16 GiB of log until it is repaired, instead of 4 GiB. While its group has no leader with a working machine, only a full disk limits it.

**Tests.** `TestFailedReplicaKeepsEntriesBeyondTheLogLimitForTheIntactOne` fails without the fix. The seed passes too, but takes another course. `TestKnownIssueOnlyIntactReplicaLagsBeyondEveryLog` shows what remains.

**A seed of what remains.** `replica` seed 95002035 fails for this reason at f7481da. Its log limit is three segments of 128 KiB. A trace of each release of segments, with an unchanged digest, shows:

| Time | Event |
|---|---|
| 0.56 s | The log of node 3 stalls at entry 64 of group 1 and entry 16 of group 2. The other nodes store the next entries in segment 3. |
| 1.21 to 1.40 s | Those four nodes, all undamaged, have reached segment 7 and release segment 3 at the limit. The earliest entries left are 74 and 21. |
| 1.41 s | Their machines are damaged. The fault waits for a healthy cluster, but node 3 has lagged for less than a second and still counts as caught up. |

The restarts release no further entry.

## The fix let the log grow until the disk was full

**Found by** a developer (a model), who reproduced an untried lead in a simulation.

**How it showed.** One member was down, and the leader's latent damage prevented the repair of the failed one. That node's log reached 11 times the limit, which was all that the test wrote, whether this group or another wrote it.

**Cause.** The fix assumed that the failed replica's checkpoint holds the later segments in any case. Under a leader with a working machine, that checkpoint advances.

**Fix.** Under such a leader the limit is 16 GiB, the most that the replica can have kept as a leader. A limit in every case was rejected: without a working machine, the logs may be the only copy of the entries.

**Tests.** `TestFailedReplicaLimitsTheLogThatItKeepsForAMemberThatIsDown` fails without the fix. `TestFailedReplicasKeepTheOnlyCopyOfEntriesWhileAnotherGroupWrites` checks the exception.

## A read error still let the log grow

**Found by** a developer (a model), by reading. In simulated time, a follower with a read error kept all of 8 times the limit while the leader's export hung, and still did so on a full disk.

**Cause.** After a read error the files may be intact, so the replica kept every entry after their checkpoint. The log is the node's, so this stops all its groups once the disk is full.

**Fix.** Under an undamaged leader it keeps 16 GiB, and on a full disk nothing after a minute. It also keeps nothing for files that it has deleted to make space for a snapshot.
Under a damaged leader it still keeps everything. No replica is undamaged then, or that one would lead, so these files may be the last intact ones, and a full disk only stops the node.

**Cost.** If the leader's damage is found only after that release, the follower's files no longer help.

**Test.** `TestReplicaWithAReadErrorLimitsItsLogOnlyUnderAnUndamagedLeader`. Two of its three cases fail without the fix, and the third guards the exception.
