# The paths that the workloads do not stress

## The problem

`peak` has small requests and small accounts. One large request can still hold a shard's apply queue, and an operator's bulk
work can take the processors, so the question for each path is both its own time and the latency of everyone else.
`internal/pathcost` measures both. All runs were on one 8-core guest; [docs/path-costs.md](../../docs/path-costs.md) has the method and
the present table. The guest's host became busier during the work: the same idle `peak` run went from a p50 of 4 ms to 8 to 10 ms.
Most comparisons below are single runs.

The first run ranked the gaps by the bystanders' latency:

| path | own time | bystander p99 | maximum |
|---|---|---|---|
| move of 20,000 items | 58 ms | 157 ms | 189 ms |
| import of 50 million items | 20 s | 141 ms | 250 ms |
| backup of that world, on an idle cluster | 2.5 s | 51 ms | 90 ms |
| list of 200,000 open orders | 363 ms | 43 ms | 82 ms |

The suspects known beforehand were harmless. A history page of 50 takes 1 to 4 ms through the SDK, an order of 20,000 fills delayed
bystanders by at most 33 ms, and a restart after a million actions takes 2.7 s. A cold checkout and a mint into an account of a
million items do not depend on its size. None of these was changed.

## Imports beside players

The first guess was that bulk entries were too large. They are not: 128 accounts of 50 items make an entry of a few milliseconds.
But such entries follow each other without a gap on all 18 replicas, which saturates 8 cores, and checkpoints come on top. A smaller
share of each entry would not change that, so it was not built. A fixed byte rate would be wrong for every other machine.

While a shard serves players, it now has one bulk entry in flight and then pauses for a multiple of that entry's execution time.

| pause factor | 50 million items | bystander p99 | maximum |
|---|---|---|---|
| no pacing | 20 s | 141 ms | 250 ms |
| 5 | 27 s | 58 ms | 139 ms |
| **15** | 77 s, 91 s | 12 ms, 16 ms | 39 ms, 52 ms |

The price is a live import that is four times slower. One into a cluster without players is not paced.

## Backups under load

An earlier run on a shared machine had a p99 of 778 ms after a backup and a feed lag of 1.3 s. The guess was the disk: the
deletion of the exported files, or the backup's writes delaying the log's fsync. Neither that spike after the end nor that lag
appeared on the idle guest, where the highest lag in any run was 0.5 s. What did appear was a slow period during the backup.

At 15,000 actions/s a backup raised the p99 of single seconds to 130 to 350 ms, but that rate already takes five of the ledger's six
cores and misses the limit by itself (80 ms in the worst window). The experiments therefore used 8,000 actions/s, with three backups
in one run. Each cell is the p99 of the first second, and then the highest of the following ones.

| backup | before | with checkpoints in turn |
|---|---|---|
| to memory, 256 MiB/s | 129 ms, 56 ms | |
| to the nodes' disk, 256 MiB/s | 116 ms, 43 ms | 36 ms, 55 ms |
| the same, reusing the page cache | | 24 ms, 34 ms |
| to the nodes' disk, 64 MiB/s | 72 ms, 72 ms | 12 ms, 32 ms (reusing the page cache) |

A backup to memory was no better than one to disk, which ruled the disk out. There were two causes:

1. **All twelve leaders wrote their checkpoints at the cut.** Only fixing a checkpoint's content has to be simultaneous, and that is
   O(1). The rows are now written by one leader of a node at a time. A preliminary checkpoint, to make the cut's smaller, was
   rejected: it doubles the work, and the first shards are dirty again before the last are done.
2. **The transfer costs processor time.** The command took 10 s of CPU for 1.1 GiB, 7 s of it in the kernel. Advising the kernel to
   drop the written pages cut that part from 6.5 s to 3.3 s in the same run, because the pages are then reused.

With the feed, the archive and the status polling active as well, the rate limit decided the rest:

| backup's rate | worst window p99 of each run |
|---|---|
| no operations | 40, 47 ms |
| 128 MiB/s | 47, 94, 78 ms |
| **64 MiB/s** | 46, 46, 63 ms |

The default went from 256 to 128 and then to 64 MiB/s. The second of the cut still has a p99 of 51 to 55 ms on this guest. At 15,000
actions/s and 128 MiB/s the worst window went from 270 ms to 166 ms, which is still far above the limit.

## Open orders

An account's open orders have no limit, and a read returned them all. A cap at placement would bound everything, but it is a new
rejection that depends on undecided placements in other books, and it would restrict market makers. Paging in the book by order ID
costs a scan of all the account's orders for each page, because the book lists them by age.

The account's order index is already sorted, so `list_orders` takes a page of 20,000 from it and asks each book for those IDs. A direct
read of a book returns the oldest 20,000. For 200,000 orders the bystanders' maximum fell from 82 ms to 36 ms, and the whole listing
takes as long as before (363 ms, then 323 and 506 ms).

## Large moves

A move of 20,000 items allocated 39 MiB on one replica of its two shards, mostly in lists that `append` grew by a quarter at a time.

| change | gain, in one process |
|---|---|
| Grow a later page of a tree by half when appending to it | Time in resizing pages from 0.87 s to 0.49 s of a 5.9 s profile |
| Double the plan's lists, and allocate the cargo at once | 39 MiB to 22 MiB; median 38 ms to 35 ms in three alternating runs |

The move takes 33 to 40 ms now, and took 43 to 58 ms in the first run. The outliers remain: the bystanders' p99 was 157, 208, 191 and
121 ms in four of ten series, one of them after both changes. Their cause was not found; the first touch of fresh memory, which is
slow on these guests, is a candidate. A transaction is atomic, so the remaining remedy is a lower limit on its items.

That candidate was the cause. Only heap goals from 256 MiB were made resident in advance, to keep an idle node small, so the benchmark's small nodes
took their faults of huge pages on the apply queue. An idle node grows toward its goal anyway: from 70 to 85 MB in its first 48 s. Every goal is now populated.
Four alternations on 16 cores, each with a series through the SDK and one through HTTP:

| heap goals populated | median time of the move, ms | bystander p99, ms | bystander maximum, ms |
|---|---|---|---|
| from 256 MiB | 51 to 121 | 62 to 109 | 138 |
| **all** | 20 to 51 | 10 to 40 | 57 |

## Request IDs in an unavailable archive

With `--archive-redundant`, the duplicate check of an archived request ID made the shard wait for the archive. Fetching the record on
the leader before logging does not help, because followers execute the check too. Logging the fetched record with the command would,
but it changes the log's format for a rare case.

A stored result never changes, so the leader need not log the request at all. Any ID that is not a UUIDv7 from after the last sealed
segment is first looked up by an ordinary history query. A result is returned directly, an archive error fails that request, and an
unknown ID is logged as usual. The state machine is unchanged. The cost is one confirmation of leadership for such IDs, and only with
that flag. [docs/history.md](../../docs/history.md#archive) lists the three rare requests that can still make a replica wait.
