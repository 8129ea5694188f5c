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

## What is left

- The child's first campaign usually precedes its followers' replicas, and the second comes 25 to 50 ms later.
- The child starts with nothing in memory. When a shard of three hot books was split, it stalled for 502 and 580 ms, with waits of 1.1 s. A later trace showed that the child spends 240 to 270 ms of 470 in opening its market, which loads
  whole books. The child could take the parent's resident accounts and books instead, or the hot side could stay in the parent.
- With six shards on three nodes, at the same rate and on the same machine, the longest waits of four splits were 209, 260, 290 and 808 ms. In the last, both followers took 290 ms for their checkpoint, and the election waited for them.
  Without hot books the market still takes 25 to 45 ms to open.
