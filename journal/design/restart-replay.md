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

## Serving from the newest checkpoint

### Where the time went

`cluster-restart --stored-scale 0 --rate 150000` on an idle 32-core guest, without the checker. The target is commits within 3 s of the nodes' start. In 98d9846c:

| Phase | Time, s | Bound by |
|---|---|---|
| The identity, the lineage and the log position | 0.02 | |
| Reading the log: up to 45 s of it, on each of three nodes | 1.9 to 2.1 | The one disk. It reads about 1.6 GB/s in a smaller guest |
| Opening the stores and histories | up to 0.3 | Rebuilding each history's newest index |
| The clock, the elections and the clients' handshakes | up to 0.6, beside the replay | After a power loss the recovery probes make that 1.1 s |
| The leaders' replay | 1.5 to 8 | One core for each shard. The elected replica had up to 45 s of log, or the import too |
| The followers' replay | 20 and more | It took 70% of the CPU while the clients' backlog waited |

No recovery check is on the critical path except the read of the whole log, and none was changed.

### Changes

| Change | Why |
|---|---|
| **The replicas of a group save in turn** (4889e254) | The newest of three checkpoints is a third of a period old at most, for the same number of checkpoints. The turns follow from the system clock, so no format changes. A leader that assigns them would need a message and a cluster version |
| **A replaying leader transfers to a voter that is 1,024 entries ahead** (the same) | It used to wait until that one had finished, and followers do not replay while their node's leaders do. A leader's backlog is now posted a batch at a time, so that it stops at the transfer |
| **The shortest replay goes first, and a node that leads replays on a quarter of its cores** (the same) | The shortest belongs to the future leader. The clients' backlog gets the other cores |
| **The block cache has four locks for each processor** (03d8eeec) | See below |
| **The period is 15 s from 80 MiB of entries on** (0086118b) | It halves both the log and the replay. Until 160 MiB it was 30 s |
| **The next segment is read while one is scanned** (0c45a698) | 1.18 to 1.28 s for 1 GiB instead of 1.47 to 1.90, on a busy disk. Three nodes that saturate one disk gain nothing |

**The first guess, that a replay is bound by its CPU, was wrong at full size.** One node alone, with five replicas replaying, used 1.5 cores. A trace of 2 s had 1.8 s of waits for the locks of Pebble's block cache, and 4.5 s between
their release and the waiter's start. Pebble makes 4 shards instead of 40 if a shard would have under 4 MiB, which holds for 128 MiB and 10 processors. The node's timer slack probably lengthens each hand-over.
A larger cache with the difference reserved has all shards. On one stored node, the five shortest replays took 1.5 to 2.2 s in three runs with it, and 3.1 s or more in two without.

### Results

Three alternating runs of each pair, on that guest. Times are in seconds from the nodes' start. *Normal* is `recovery_seconds`.

| Build | First commit | First commit of the last shard | Backlog answered | Normal |
|---|---|---|---|---|
| 98d9846c, with cgo | 3.7, 4.0, 3.9 | 8.3, 8.9, 10.1 | 17.9, 21.8, 20.0 | never, never, 24.9 |
| 4889e254's changes, with cgo | 4.1, 4.0, 4.4 | 8.0, 8.5, 7.9 | 12.7, 13.0, 14.8 | 12.9, 13.9, 16.8 |
| 0db9b047, which has them, without cgo | 4.5, 4.7, 4.5 | 9.1, 8.1, 8.1 | 19.2, 12.8, 13.1 | never, 15.1, 15.1 |
| **And the cache's locks and the shorter period** | 2.3, 2.6, 2.2 | 4.0, 4.7, 4.0 | 10.4, 11.6, 8.9 | 15.1, 21.1, 9.1 |

The second pair had 13 to 80 s of steal a run, and single seconds above 50 ms before the fault too. The last two changes were measured only together at this size.

At `--scale 0.3 --rate 50000` on 8 cores of a shared guest, one run each:

| Build | First commit, of the first and the last shard | Backlog answered | Normal |
|---|---|---|---|
| 98d9846c | 2.5, 4.3 | 14.7 | 15.5 |
| Turns, the transfer and the order, with followers on half the cores | 1.4, 2.8 | 5.3 | 11.3 |
| And on a quarter; twice | 1.7, 2.5; 1.2, 2.1 | 4.2; 3.3 | 4.3; 3.6 |
| All changes, after a loss of the log positions and of the clean page cache | 1.6, 3.8 | 5.9 | 6.5 |

**Reading up to eight segments at once lost** (7eb966f9, removed in 0c45a698). It took 0.55 s for 1 GiB, but a neighbour's syncs then had a p99 of 104 to 114 ms instead of 9 to 16. In a rolling upgrade on one disk, each start gave the other nodes a second with a p99 of 110 to 310 ms.

### Costs

- The followers finish later or no sooner: a node was ready 22 to 26 s after its start, and before after 26 to 42 s. Until then, the loss of a leader costs the rest of a replay.
- The postponed replay needs spare cores. Three nodes on 7 cores at 50,000 actions/s, each with its one replaying follower, had a p99 of 70 to 156 ms for 10 s after the backlog in one run, and were normal after 15.6 s instead of 10.6 to 12.6.
  On 8 cores that p99 was 30 to 40 ms. A limit that follows the idle processors was not built.
- Most leaderships move twice: to the newest checkpoint, and back to their preferred node.
- The shorter period applies from about 76,000 to 150,000 actions/s on 12 shards. In one pair of runs with a shard's load at the upper end, checkpoints took 2.5% of the CPU instead of 1.9%, and an action 85.5 µs instead of 84.1.
  Above that range, a period has 80 to 160 MiB, where it had 96 to 160. That was not measured.

### What stands in the way

**The first commits come within 3 s, but the last shard's come after 4.0 to 4.7 s.** That is 0.85 to 1.45 s to read the log, 0.3 s to open, and 2.3 to 3.1 s to replay 5 to 6 s of entries on one core. The first 1,000 entries take 1.3 s and each further
1,000 about 0.7 s, because the replay loads nearly every online account. In a profile, loading is 41% of the replay: 28% in Pebble and 14% decoding. Neither of these was built:

- A table in memory of the newest checkpoint's rows would save at most that 28%, and bypasses Pebble's ordering of tables.
- A period of 7.5 s would save about 1.3 s, and double the checkpoints' CPU again.

### Builds with cgo

Pebble's cache is then in the C heap, which glibc grows by an `mprotect` for every few blocks. Each waits for the step of `hugepage.Heap.Populate` that holds the lock of the address space, and such a step takes 10 to 20 ms while the guest's host has to supply the memory.
**The arenas are now writable as a whole from their creation**, by `mallopt` in a constructor. One stored node was started four times with each build in turn, and observed for 4 s. The padding was set by its environment variable.

| Build | Mean number of threads in `mprotect` | User time, s | Replicas that finished their replay |
|---|---|---|---|
| With cgo | 0.1, 0.8, 1.3, 1.4 | 10.7, 4.6, 3.5, 4.3 | 7, 2, 2, 2 |
| With cgo and a padding of 64 MiB | 0 | 12.4, 8.0, 10.5, 12.0 | 8, 6, 6, 7 |
| Without cgo | 0 | 12.8, 10.7, 12.1, 10.9 | 8, 6, 7, 6 |

An earlier series showed no gain, and I almost dropped the idea: its runs followed each other at once, probably on memory that the host still supplied. These have 5 s between them. A padding of 16 MiB did not help, since the arenas outgrow it.
The padding cost 13 and 4 MB of a node's peak RSS at memory limits of 512 and 128 MiB, in one pair each. `cluster-restart` was not repeated at full size with it.
