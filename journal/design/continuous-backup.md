# Continuous backup

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## The problem

A backup was a full copy, and the history grows by 0.83 TB a day at 60,000 actions/s, so the loss of a cluster cost hours. The goal: at most 10 s
lost, p99 at most 10% higher, and a restore to any time. The result must be consistent across shards, have every earlier acknowledged action with the
result under its request ID, and pass the audit.

## What to ship

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| The feed's records, applied as effects | A timestamp is a cut for free. But the feed has no rejections, so a retry of a rejected request could commit. Its records are not the whole state: outboxes, undecided transactions and running freezes are missing, so the base's would have to be reconciled with them. Each effect needs a second implementation on rows, also each future one. Leaders would decode and merge every record. |
| The leaders' deltas | They are not stored, may be lost, are absent for bulk work and splits, and take about 400 bytes an action. |
| Incremental checkpoints | Each needs the pause of [backup.md](backup.md) and a checkpoint of every shard, every few seconds instead of every 30 s. A restore could stop only at those. |
| **Log entries, executed by the restore** | They exist, are immutable, and decide all state. The restore runs the followers' code, so a new operation needs nothing. It costs a replay, and the replay depends on the rule that old entries keep their meaning, which upgrades need already. |

## Finding a cut

Prefixes of the logs are a state of the cluster exactly if `acknowledged <= peer's received <= queued` holds for every channel.

| Option | Result |
|---|---|
| Pause the channels each second | Every second, cross-shard transactions wait for the slowest leader and the backup's machine. |
| Cut all logs at one wall time | Wrong if two leaders' clocks differ by more than a consensus round. |
| Log or record the channels' counts for each entry | Work on the commit path, for a restore that is rare. |
| **Cut anywhere, and complete the cut in the restore** | Chosen. The replay has the counts anyway. A shard on which another depends executes one more entry, until none does. |

The completion needs entries beyond the cut. An increment therefore asks all leaders for their positions twice, each time with a confirmation of leadership. The first
answers are the cut. Whatever they depend on was committed before the second question, so the logs up to the second answers suffice. A first design took one position
for each increment and restored the last but one, which doubles the loss.

Splits need three rules. The positions must cover every slot, which finds a new shard. A parent stands for a child that another shard knows of and that does not exist yet.
A split that is still draining at the cut is abandoned, because the new topology does not know it.

The restore writes an ordinary backup, so the rules against a fork, the floor of the identifiers and the feed's lineage apply unchanged.

## Keeping the log

A replica discards its log about 30 s after a checkpoint, which a restart of the backup can outlast. The backup tells every node its positions each second, and the node treats it
as a lagging follower: at most 4 GiB, and nothing on a full disk. Replicating that position through the logs would survive a node's restart, but adds an input type, and
another replica usually has the entries. The leader also keeps the unshipped entries in its cache of 16 MiB, since the log is written with `O_DIRECT` and reading it would compete with its syncs.

## Measurements

One run each, on a 32-core machine with a load average of 40 to 100 from other jobs, so they say nothing about p99. `bench peak --with-continuous-backup`, three nodes, 12 shards:

| Run | Increments | Greatest loss | Replay, beyond a restore of the base alone |
|---|---|---|---|
| `--scale 0.1`, 5,973 actions/s for 40 s | 48 MiB, 211 bytes an action | 1.4 s | 3.1 s, and 13 s of CPU |
| `--scale 0.03 --rate 30000` for 30 s | 145 MiB, 169 bytes an action | 1.3 s | 2.8 s, and 16 s of CPU: 320,000 actions/s |

In the second run's profiles, all gRPC handlers and writers took 0.4% of the nodes' CPU. Both replays include the logins. At the second speed, the default of 6 hours between bases at 60,000 actions/s takes at most about 70 minutes to replay.

### At 60,000 actions/s

`bench peak --stored-scale 0 --ledger-cpus 8-27 --bot-cpus 0-7 --duration 30s --skip-verification` on an otherwise idle 32-core AMD EPYC guest, alternating, with new seeds.
`meridian backup --follow` and SeaweedFS 4.18, whose data was in memory, ran as processes on the cores 28 to 31. The base was complete by about the start of the load.

| Backup | p99, ms | Worst window, ms | Ledger CPU, µs an action |
|---|---|---|---|
| None | 12.7, 11.5, 12.2 | 18.3, 12.4, 13.4 | 132, 123, 119 |
| To the S3 store | 12.5, 12.4, 12.4 | 13.7, 14.3, 14.3 | 129, 130, 124 |
| `--with-continuous-backup`, to the nodes' own disk | 12.1 | 13.2 | 116 |

The median p99 rose by 2%, and the worst pair by 8%. In the last run, the latest cut that could be restored was at most 1.44 s old.
In another, SIGKILL ended all nodes and the backup at once, after 22 s of load, and the nodes' directories were deleted. The restore from the store took 8.5 s, lacked the last 0.35 s,
and passed the audit of 48 million items.

A later commit was measured with `--base-interval 1s`, so that a base was being transferred throughout. Each took 26 to 28 s, which by default recurs every 6 hours.

| Backup | p99, ms | p99 of the median second, ms | Worst window, ms |
|---|---|---|---|
| None | 13.2, 10.8 | 10.4, 10.5 | 17.4, 11.5 |
| Bases and increments to the S3 store | 12.4, 12.5 | 11.5, 11.9 | 14.2, 14.3 |

The two pairs differ by -7% and +15%, and their median seconds by 10% and 13%. So a base costs about 1 ms, which is at the limit of 10% while it lasts. No lower `--rate-limit` was tried.
A loss of the cluster during a base cost 0.38 s, and that restore also passed the audit.

A new SeaweedFS accepts no large object for about 20 s after its start. The first trials took that for a fault of the backup.

## Checks

Removing each of these makes a test fail:

| Removed | Test | Failure |
|---|---|---|
| The completion of the cut | `TestRestoreCompletesASkewedCut` | The audit never ends. |
| The abandoning of a split | `TestReplayerExportsNoDrainingSplit` | The exported shard goes on with it. |
| The advance of idle shards' clocks | `TestFeedPositionsAfterARestoreToATime` | A valid position is refused. |
| The nodes' retention | `TestEveryReplicaKeepsEntriesForItsSlowestReader` | The entries are gone. |

`TestRestoreToAnyTimeOfASplit`, on real processes, restores a draining parent but passed without that rule: there the split did not take effect, probably
because it timed out while the nodes started.
