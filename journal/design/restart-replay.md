# Bounding the replay after a restart

> The parts of this entry that `git diff a3c38c8 8eb307d` adds describe code that was never released and is not on main, unless a bug's entry says that it was applied again.

## Problem

In run C of [the final check](../measurements/final-check.md), a shard committed nothing for 28.5 s around a power loss of all machines. The logs show that a node with an old
disk had run for 26 s before it, won shards 2 and 6, and kept them. They show no checkpoints, so its replay remains the probable cause, not a proved one. The code had two defects that fit:

- **Only the process's timer bounded the age of a checkpoint.** A start drew a new 15 to 45 s, whatever the replica had just replayed. The timer also ignored a backlog
  fetched from the leader. The remaining bound was 160 MiB of entries.
- **A leader that replayed kept its shard.** An election compares logs, not checkpoints, and the rule for a stalled leader needs 3 s without any progress.

## Choice

| Option | Verdict |
|---|---|
| Save a checkpoint once the log found at the start, or a backlog of over 1,024 entries, is applied | Chosen. It needs no clock or stored state, and keeps the limit on concurrent checkpoints. |
| Give that checkpoint the spacing of the timed ones | Not built. It can wait 15 s, so frequent restarts would still skip it. |
| Transfer the leadership 1 s after a voter has applied the leader's barrier | Chosen. The target has nothing to replay, so the rule cannot return the leadership. The delay keeps a leader that has almost finished. |
| Rank candidates by their checkpoints | Not built. It changes the vote messages, and does not know which replica replays fastest. |

The interval is [now 15 s](outage-backlog.md), and a leader with a long replay transfers at once.

A start now logs each replay's `checkpoint_index` and `commit_index`.

## Evidence

The three tests of `internal/cluster/replica/replay_test.go` fail on `c2c083e`. In two the checkpoint index stays 0. In the third, a slow leader serves after 13.0 s, and the limit is 2 s.

`peak` ran with `--scale 0.1 --stored-scale 0 --nodes 3 --shards 3 --seed 1` for 85 s. All nodes got SIGKILL for 1 s, every 14 s. The 32-core guest had a load average of 70 to 150,
and the two builds of a pair ran at the same time on one disk, so the figures are noisy. Both changes were measured only together.

| Run | Longest wait at each of the five restarts, s |
|---|---|
| 1, before | 6.7, 6.7, 6.9, 6.8, 10.0 |
| 1, after | 4.9, 4.4, 4.6, 5.3, 5.0 |
| 2, before | 7.3, 7.3, 10.8, 12.3, 11.7 |
| 2, after | 5.7, 5.0, 9.5, 6.8, 6.0 |
| 3, after, on tmpfs and without the checker | 4.4, 3.8, 4.2, 4.4, 4.0 |

The checker found no violation in runs 1 and 2. At the first restart of run 1 with the fix, 7 of 9 shard replicas had no checkpoint. Two such leaders transferred to the two replicas that had one.
At the next four, each replica replayed 2,500 to 3,200 entries, which is the load since the previous restart.

**The cost:** all replicas now save a checkpoint within seconds of a common restart. About 5 s after 5 of the 10 restarts on the disk, calls waited 0.9 to 1.9 s again.
On tmpfs they did not, so the probable cause is that three nodes wrote their checkpoints to one busy disk.

**Not measured:** run C itself, with separate machines, 60,000 actions/s, an old disk and a cold page cache. A replica can still have up to 60 s of log to replay, and
one that stops before its checkpoint is durable replays the same entries again.
