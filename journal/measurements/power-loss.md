# Power loss on separate kernels

The two-round commit had lost unsynced writes only in the simulator. No separate machines were available, so commit `bf9cc8f` ran in
**emulated QEMU guests on one machine, at 200 actions/s**. That says nothing about latency or about faults at full load.

**No run of that build found a violation. Three runs had shards stalled for 1 to 2.5 minutes after a total power loss, and two commands hung.**
The scenarios were written from the docs and the CLI. The implementation was read only to remove the log's sync for the control, and to diagnose the stall.
Neither the stall nor a hang of a command recurred in the [repeats after the fixes](#repeats-after-the-fixes), which found another bug.

## Method

| Part | Setup |
|---|---|
| Guest | One node on Linux 6.1 and ext4, with 3 emulated processors and 1 GiB. `--memory-limit 256MiB --history-segment-size 256KiB --scrub-interval 20s` |
| Load | `meridian bench peak --address ... --scale 0.005 --stored-scale 0 --rate 200` on the host, with its checker. 6 shards; about 39% of the actions cross shards |
| Power loss | SIGKILL of QEMU, then a new boot. All shards have leaders 9 to 17 s later |
| Disk | An NBD server with a volatile write cache. At a power loss it reverts all the 512-byte sectors written since the last flush, or a random half. A plain image would keep unsynced `O_DIRECT` writes |
| Network | A bridge in a network namespace. A partition silently drops packets between guests; clients reach all |
| Probes | 12 mints and 12 reads by HTTP to a chosen node. Those that should succeed are retried for 10 s |

A run passes with no violation, unknown outcome, lost session, node exit or damaged file, with every probe as expected, and with a passing
`meridian status --wait` and audit. Up to 11 guests shared 16 cores with other work. The scripts are not in the repository.

## Runs

Every verdict of the checker had 0 unknown outcomes and 0 lost sessions. An action is unanswered after 60 s of retries, and is resolved afterwards.

| Faults | Nodes, replicas | Seed | Checked | Violations | Unanswered | Result |
|---|---|---|---|---|---|---|
| Control, **built without `RWF_DSYNC`**: 2 total power losses | 3, 3 | 164219 | 33,393 | **418** | 1,362 | Fails, as it must: acknowledged actions are missing |
| The same with the real build | 3, 3 | 46594 | 35,391 | 0 | 0 | Pass |
| Twice: power loss of a node, a rack, all at once, all within a second, and all during recovery | 6, 3 | 484203 | No verdict | | | **Fail**: the stall |
| The same, with two nodes for the rack | 5, 5 | 48839 | 90,009 | 0 | 0 | Pass |
| 6 total power losses: 3 in a checkpoint, 2 at a new history segment, 1 untimed | 3, 3 | 570764 | 93,457 | 0 | 477 | Pass |
| Power loss of a node, and of all 2 s later; written to reproduce the stall | 3, 3 | 765971 | 71,570 | 0 | 9,997 | **Fail**: the stall |
| 3 total power losses, each in an index merge on one or two nodes. They came in the replay of a preloaded history, before the recorded load; 2 shards | 3, 3 | 955133 | 583,237 | 0 | 0 | Pass |
| An old disk while the leader is cut off, 3 times | 3, 3 | 153325 | 81,192 | 0 | 395 | Pass |
| Two old disks, likewise | 5, 5 | 438191 | 80,394 | 0 | 873 | Pass |
| Twice: a leader cut off both ways, outbound only and inbound only | 3, 3 | 880895 | 73,017 | 0 | 0 | Pass; longest stall 1.1 s |
| A disk of 20 operations/s, 2 total power losses, and clock steps of 1 to 48 hours | 3, 3 | 536636 | 56,860 | 0 | 10,547 | **Fail**: the stall, and the slow disk kept its leaders |
| An empty disk; then a total power loss that destroys a node, and `confirm-disk` | 3, 3 | 429275 | 73,045 | 0 | 0 | Pass |
| A node destroyed, rebuilt elsewhere after `--dead-node-timeout 25s` and removed; 2 total power losses | 6, 3 | 432066 | No verdict | | | **Fail**: the audit hung |

The two runs without a verdict were ended at their limit of 300 s. Copies of their disks were then opened by native nodes. Both passed the audit, and `meridian verify`
found no violation in their records. Run 484203 never reached the resolution of its 9,995 unknown outcomes; run 432066 had none.

**Old disks.** A minority was cut off while actions committed. The other followers then rebooted from earlier images, and the only current replica was cut off instead.
All 576 probes got `NO_QUORUM`, the status showed suspect replicas, and the cluster recovered by itself after the partition.

## Findings

**1. Shards stall after a total power loss that leaves unequal logs.** They had a leader and all replicas, and the status said "available" with a lag of 0. In run 536636,
five of six shards committed at most four entries in 105 s, and then resumed by themselves. The longest stall of run 765971 was 154 s.
In runs 484203 and 536636, the shards of the first stall were those whose new leader had a longer log than its followers.

Successive goroutine dumps of run 765971 show the leaders' queue of evicted entries in `queueAppend` and `wal.Log.Read`, which makes one direct read for each record.
The probable cause is that each heartbeat response queues the same append again, faster than it is read, and that later appends wait behind those copies.
The guests' slow reads make this more likely than it would be on a local SSD.

**2. `meridian status` can hang.** Twice, a call that was in flight at a total power loss had not returned after 189 and 221 s, long after the nodes had.

**3. The benchmark's audit hung** for 145 s in run 432066, on a healthy cluster whose first address was dead. The cause was not established.

**4. Minor.** Just after a cluster's creation, the status once showed `TOLERATES 2` for a topology group of three replicas. While a node is down,
the benchmark's progress lines can count the commits in bursts of 5 s.

## Errors of the test

- **The slow disk was not slow enough.** Its syncs took 91 to 134 ms, and the others' 27 to 53 ms, which is mostly below the documented factor of 4. The stall then
  delayed that run's clock steps, so only those of one hour had load. The probes succeeded after the others.
- **Three runs for index merges (seed 955133) failed in their setup, before any fault.** In two, replicas without a checkpoint were still replaying a preloaded history after 75 s. In the third, the script missed the start of the merge. The setup was changed after each, and the fourth run is in the table.
- No log segment filled in the 50 s for which run 570764 waited, so one power loss was untimed.

Six fault-free runs of 30 s chose the rate before any fault run. None had a violation.

| Actions/s | Guests | Seeds | p99 | Probes, without retries |
|---|---|---|---|---|
| 1,000, at `--scale 0.01` and 128 MiB | 3 of 2 processors | 419826 | 25 s; 844 commits/s | 19 of 48 refused |
| 500 | 3 and 5 of 2 processors | 337301, 976492 | 1.9 and 2.1 s | 19 and 9 of 24 refused |
| 200 | 3 of 1, 2 and 4 processors | 1, 2, 4 | 7.7, 4.4 and 2.0 s | All succeeded |

## Repeats after the fixes

In `8d77c3e`, a repeated Raft probe carries no entries and gRPC connections have a keepalive. `a3ac63c` fixes finding 5. Each row is one run, with the scenario,
limits and seed of the first table. Every run had **0 violations, unknown outcomes and lost sessions**, and a passing audit. Eight or nine guests shared 16 cores.
The longest stall includes the outages and boots, which can follow each other.

| Commit | Faults | Seed | Checked | Unanswered | Longest stall, s | Result |
|---|---|---|---|---|---|---|
| `bf9cc8f` | Control: power loss of a node, and of all 2 s later | 765971 | 66,141 | 13,448 | 139 | Fails again: the stall |
| `8d77c3e` | The same | 765971 | 85,668 | 0 | 28 | Pass |
| | Power losses, 6 nodes | 484203 | 88,743 | 740 | 46 | Pass |
| | Power losses, 5 replicas | 48839 | 89,353 | 492 | 59 | **Fail**: finding 5 |
| | Old disk | 153325 | 81,313 | 117 | 23 | **Fail**: finding 5 |
| | 5 power losses, 4 of them at checkpoints or segments | 570764 | 91,262 | 1,652 | 42 | Pass, with more unanswered actions than before |
| | Slow disk and clock steps | 536636 | 73,147 | 0 | 29 | **Fail**: the slow disk kept its leaders |
| | Destroyed node | 432066 | 58,527 | 3,235 | 88 | **Fail**: a guest did not boot. The audit took 3.2 s |
| | Partitions | 880895 | 73,103 | 0 | 2.0 | Pass |
| `a3ac63c` | Power loss of a node, and of all 2 s later | 765971 | 85,495 | 0 | 29 | Pass |
| | Power losses, 5 replicas | 48839 | 89,808 | 0 | 48 | Pass |
| | Old disk | 153325 | 81,399 | 0 | 19 | Pass |
| | 4 power losses, 2 of them at checkpoints | 570764 | 63,674 | 15,319 | 134 | **Fail**: a guest did not boot |
| | Empty disk and `confirm-disk` | 429275 | 73,120 | 0 | 16 | Pass |

**Finding 5: queued streams starved unary calls.** While the backlog of an outage drained, 4 and 20 of 24 HTTP probes still got `OVERLOADED` after 10 s of retries.
The gateway's new queues kept its usage at the limit, and a unary call cannot wait. Those calls now have a share of their own, and all 168 such probes succeeded.
That is weak evidence by itself, because the machine was less busy: five simulator workers of low priority had shared it during runs of `8d77c3e`.
`TestUnaryCallsHaveAShareWhileStreamsFillTheLimit` tests the rule.

**Two of 241 boots hung** in the guest's kernel or init process, before the node was started. The cause is unknown, and neither run was repeated. The other replicas had rebooted too,
so they waited for that node, as guarantees.md states, and the status advised `confirm-disk`. Three and six shards had no leader until the next power loss restarted the guest.

**The slow disk was again not slow enough.** Its syncs took 102 to 164 ms, at most 2.7 times the median. All clock steps had load this time.

## Not checked

Real machines and disks; any rate near the target; a power loss in an index merge under load, at a change of log segment, or in a recycled one; an old disk without a reboot; the move of leaders off a slow disk; a full disk; shard splits.
