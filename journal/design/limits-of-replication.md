# Which limits of the replication can be removed

**Problem.** Several known losses and waits were documented as limits, some without an argument. For each, this says whether a rule could remove it. [The fork of old disks](../bugs/obsolete-history-won.md#no-rule-prevents-the-fork-itself) has its own entry.

## No rule exists

In each case the nodes have the same bytes and get the same messages as in a second case, in which the opposite decision is required.

| Limit | The second case | Test, after `TestLimit` or `TestKnownIssue` |
|---|---|---|
| One of three nodes is down and another reboots, and the shard waits | The third was cut off, the other two committed more, and the rebooted one has an old disk. Resuming loses those actions. A mark of a clean stop is in an image too, and the survivor cannot date the end of the other's process | `RebootDuringAnOutageWaitsForAnOperator` |
| `confirm-disk` on an old disk loses actions | The first case, in which the disk is current. The command exists to supply that one fact | `ConfirmedOldDiskLosesAnAcknowledgedValue` |
| A machine's memory is restored from a snapshot | The process was paused for that long, and the one peer that saw more of it is down. The position file is restored with the memory | None: it is the same loss |
| After a power loss, two dead or drained nodes make shards wait | All disks are old images, and those nodes have since been reactivated and taken the shard. Above 32 nodes, a shard asks the topology's leader in place of all nodes, or every pair would connect | `PowerLossWithTwoDeadNodesWaitsForAnOperator` |
| A cut-off peer accepts the original of a copied directory | No copy exists, and the third node is down. See [the record](../bugs/peer-accepted-superseded-original.md). If that peer then stops the copy, one node is down, which is a minority | `PeerThatHasNotHeardOfTheCopyAcceptsTheOriginal` |
| The directory of `init` and empty nodes form a second cluster, which the files of `init` accept | The real first start. A formation ID that `init` drew would be in both clusters, and a later one cannot be in files that were copied before it. Evidence that does exist is used: a token of the real cluster, or any of its nodes, stops the image | `CredentialsOfInitAcceptASecondCluster` |
| All replicas but one are damaged at the upgrade from a release that stored no checkpoint's term, with an election at the logs' base | The new leader has overwritten the intact replica's last entry. See [the record](../bugs/first-open-after-upgrade.md). The replicas wait, and discard nothing | `UpgradeWithDamageAfterAnElectionAtTheLogsBase` |
| Most clocks are wrong and agree when all nodes start | The outage lasted that long. A node's only other source is its last timestamp, which already keeps timestamps from going back | None |

The last one breaks no promise: the bound on the cluster's time needs a majority of correct clocks, and no balance, order of transactions or lease depends on it.
The one before it needs damage on a majority of the replicas, which the promise of durability excludes.

## No promise is broken

| Limit | Why |
|---|---|
| A disk ignores `fsync` | It loses writes only with the power. After that reboot its replicas are suspect, and recover as from an old disk. Only a majority of such disks loses actions |
| All replicas but one are damaged, and that one lags beyond every log | A majority has lost its state, so the promise of durability does not apply. The repair from one replica goes beyond it, and needs the entries. Any bound on the log has this case, and without one, each long outage of one node fills the others' disks |
| A node on a full file system that copies on write is silent from a peer's reboot | It loses nothing, and resumes with space, as promised for a full disk. A copy of the lineages in shared memory was considered. It would gain nothing there: the answer to the peer's probe needs a write of the log, which fails too. It would help only a disk that has had no 128 KiB free since an upgrade from 6d71639 or earlier. This is by reading |
| Nodes exited because the link of an existing file failed | The cause was [measured](../measurements/final-check-of-the-seventh-release.md): the test's FUSE file system reported a link count of 0, and failed 33 of 2,188 links without the ledger. The later occurrence was on a test file system too. An unexplained error of the operating system stops the node and loses nothing, as documented |

## Damaged memory

No check is complete. A request can be damaged before its entry is replicated, and a reply after its last comparison, and all replicas then agree. Closing that needs checksums from the SDK to the disk and back, and a majority of answers for each read.
Without a second voter that has a state, nothing can confirm a snapshot, and refusing it would give up the last copy. Two builds may hash differently by design, so one replica of a build [cannot be outvoted](replica-digests.md#how-to-compare).

Items and the other records of an account [now have checks of their own](../bugs/action-used-a-damaged-item.md). An earlier attempt verified an item's page at each lookup by an action. Medians of three runs of `BenchmarkActions`, on a busy machine:

| Action | Without, µs | With, µs |
|---|---|---|
| consume | 3.1 | 3.9 |
| mint 3 then burn 3 | 6.6 | 8.6 |
| reserved trade and its reversal | 9.8 | 19.5 |

It was not kept, for a reason other than that cost. An action may look up 20,000 items, and would hash a page of up to 256 for each, outside the work budget. That would let any caller stall a shard, which is worse than the bug.

Orders and undecided transactions remain: `TestLimitActionUsesADamagedOrder`. A book has checksums only for the rows that changed since a checkpoint, and an order's terms lie in three linked records. No attempt was made to verify those at each use.
Holding replies and messages until a follower's digest matches covers those too, but adds a follower's delay of 10 to 250 ms to each consensus round. That was not built either.
