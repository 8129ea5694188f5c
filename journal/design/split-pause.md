# The pause of a split

## The problem

A split delayed calls by up to 424 ms at 12,000 actions/s. Timestamps in a node, on a busy machine at 15,000 actions/s, divided a pause of 258 ms:

| Step | ms |
|---|---|
| The drain, the last checkpoint and the links to the rows | 10 |
| **The copy of the open history segment**, which has up to 64 MiB | 113 |
| Creating the child | 11 |
| Opening it: rows 15, indexing the history's newest records 18, the state 12 | 45 |
| Its election, which waited for a follower's copy | 79 |

The checkpoint, which earlier work had shortened, was no longer the cost.

## The change

The pages of the open segment never change, so each replica copies them while it serves, and appends the rest at the split. The checkpoints before a split also write the history's index. The leader
gives its followers 300 ms for the same. A hard link was no option, since both shards append to that file.

`meridian bench cluster-changes --stored-scale 0 --duration 45s --skip-verification`, at 60,000 actions/s on a quiet 32-core machine, one run each. The first row also ignores measured load.

| Longest wait, ms | Split | Join | Drain | Without a change |
|---|---|---|---|---|
| No preparation | 461 | 649 | 93 | about 45 |
| With it | **165** | 56 | 57 | about 45 |

The preparation does not touch a join, so the 649 ms have another cause, which was not found. **The split misses the target of 100 ms.** Its shard stalled for 109 ms.

With six shards on three nodes, at the same rate and on the same machine, the longest waits of four splits were 209, 260, 290 and 808 ms.

## The second round, for merges too

Timestamps in all three replicas, with each sync, showed where the rest went. The load was `peak` at 5,000 actions/s for each shard, as in `cluster-changes`: four shards on three nodes with 130,000 players.
The machine was busy, so the table has the steps of single traces, before and after.

| Cause | Change | Before, ms | After, ms |
|---|---|---|---|
| **A follower applies in batches, and yields to a garbage collection for up to 250 ms.** The new shard needs one follower, and its first leader often is one | A replica that prepares a split or a merge applies at once | 22 to 250 behind the leader | 0 to 3 |
| The first campaign preceded the other replicas, and was repeated after 25 to 50 ms | A node holds that pre-vote request until its replica has opened | 42 from the first campaign to a leader | 3 to 6 |
| The followers were still in the checkpoint before the split | Two such checkpoints. The second has only the changes during the first | up to 33 | up to 5, and 26 when starved of CPU |
| The child deleted its parent's rows, and read each block of the supply counters twice | The next checkpoint deletes them, and one scan reads the blocks | 13 to 21 | 3 to 5 |
| An export took 13 syncs, of which Pebble's 10 only order its steps. So did the store in which a merge combines the rows | Those are synced once, at the end | 18 to 20 for an export | 8 to 13 |
| The lower parent's last checkpoint was 200 ms older than the upper's | It takes another | not measured alone | |

| Longest wait in that setup, ms | Split | Merge |
|---|---|---|
| Before | 245 | 286 |
| After | 94, 95, 99, 106 | 221, 225, 284 |
| Before, with the machine starved of CPU | 183, 443 | 503, 938 |
| After, likewise | 258, 492 | 537, 1,550 |

Two of the four later runs had the preloading described below. The starved runs, at a load average of 140 to 175, show only that the noise there exceeds the gain.

On a quiet machine, `meridian bench cluster-changes --stored-scale 0 --duration 55s --skip-verification` at 60,000 actions/s had longest waits of **88 ms for the split and 198 ms for the merge**, and 69 ms for the join and the drain, in one run.
Its 12 shards each have half the load of the six that were measured before.

## What is left

**A split meets the target of 100 ms, with little margin, and a merge takes twice that.** A split's steps are now 8 ms for the drain, 8 for the checkpoint, 11 for the export, 6 to create the child,
17 to open it, and 16 until its first entry. A merge pauses for 130 ms: 20 for the two drains, 12 for the checkpoints, 10 to 20 for the exports, 30 to 40 to combine them, 25 to open, and 10 to elect.

- **The new shard starts with nothing in memory.** In its first second a call takes 44 to 65 µs to execute, mostly in reads of accounts and books, so a merge's backlog needs another 90 ms.
  Loading the actors of waiting calls on other cores lowered that to 35 to 48 µs, but not the longest wait, and was not kept. The shard would have to take its parents' resident accounts and books, whose memory belongs to their allocators.
- When a shard of three hot books was split, it stalled for 502 and 580 ms, with waits of 1.1 s. The child spent 240 to 270 ms of 470 in opening its market, which loads whole books. That is unchanged.
- A merge opens the lower parent's store twice, and ingests four tables, all within the pause.
- The SDK's backoff is no cause: nearly every refused call succeeds in its first or second retry.
