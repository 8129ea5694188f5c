# Request IDs at any age

## Problem

A request ID deduplicates for ever. A new UUIDv7 is above the keys of every run, so its check is a comparison. Any other ID cost one leaf of each run, on the apply queue of all three replicas.
With the runs out of the page cache, one shard fell from 308,000 to 3,300 actions/s after 9 million actions, and every other action of the shard waited with it. Once [indexes move to the archive](archived-indexes.md),
that leaf would be 20 ms away.

## Options

The costs are for each random ID. Only the last two rows were built; the others are computed.

| Option | Memory | Disk | Reads of a new ID | Why not, or not alone |
|---|---|---|---|---|
| The runs as they were | 0.2 B of branches | 10 B | One for each run, on each replica's apply queue | The problem |
| One filter of all IDs, in memory | 2 B, for ever | 2 B | None | 32 GB for a shard and year at a tenth of 5,000 actions/s, and it must be rebuilt to grow |
| One index partitioned by hash, updated in place | A page table | 15 B or more | One | A random write for each ID, and files that change, which snapshots and splits cannot link |
| The same, rewritten in batches | Small | 10 B | One | Each batch rewrites all of it, or it becomes a merge tree again |
| Prefetch on every replica when an entry arrives | 0.2 B | 10 B | One for each run, on each replica | Three times the reads, and a replay or an outage of the archive still stops the apply queue |
| **A filter in each run, cached in blocks** | 2.1 B while it fits, bounded | 12 B | None, or 1 KiB for each run beyond the cache | A match or a miss of the cache would still block |
| **A lookup ahead of the log, whose result is logged** | | 22 B of log | On the leader only, off the apply queue | Without filters each ID costs a round trip and a read of each run |

## Design

**The logged lookup is a fact, not a decision.** Addresses in the history are equal on all replicas, and records never change. So "the records of this ID before address A are these" is true everywhere and for ever.
The leader logs it before the command. A replica searches only from A on, and adds the logged records. The result equals that of a full search, so no rule of the state machine changed, and a replica without the
lookup, or with a stale one, is only slower. A second copy of the request that commits between the lookup and the command is after A.

The lookup repeats the actor and the ID, 20 of its 22 bytes. Tying it to the next command instead would have saved a tenth of such an action's log bytes, but a mistake in that pairing would execute a request twice.

**The leader screens each call where it arrives**, from the published list of runs and the cached filters, without a lock. If no run may have the ID, A is the end of the runs, and the call goes on at once.
Otherwise it takes the query that archives already used, with its own slots, workers and queue for the archive. A delayed UUIDv7 that the filters of recent requests still cover is never diverted, because a backlog must not slow the shard.

**The filter is written in one pass.** A key's line rises with the key, so a merge reads its inputs' random keys a second time and emits the filter in constant memory, at any size. The first pass has counted them, so runs of
earlier releases need nothing. One bit in each of a line's eight words, at 32 keys a line, gives about one false positive in 1,100 for each run. The filter follows the trees, where the previous release ignores it, so it needs no cluster version.

**The cache of blocks is set-associative.** The direct-mapped cache of branches would miss on about two in five blocks when half full, and one miss in 20 runs diverts the call.

## A wrong first version

At first the filters of archived runs were only cached in memory, which no benchmark here would have exposed, since 18 million IDs take 38 MB. At a tenth of the game's load the default cache is full within a day. Each random ID would then have cost a read of the
archive for most runs, and nine workers at 20 ms do 450 such lookups a second where 2,000 arrive. Replicas now copy the filters to their disks. That is the one thing that still grows, by 2.1 bytes for each random ID, up to a quarter of the disk.
A miss of a full cache reads one node of 1 KiB, and only one in 16 loads its block, or filters much larger than the cache would cost 16 KiB for each run and lookup.

## Figures

One shard on three nodes, which shared six cores with the load generator, on a machine with a load average of about 30. The loop is closed, with 3,000 mints in flight. *Cold* drops the runs from the page cache every 50 ms. Each figure is one run of 3 s.

| Actions/s | After | UUIDv7, cold | UUIDv4, cached | UUIDv4, cold | Cold UUIDv4 of UUIDv7 |
|---|---|---|---|---|---|
| 3ff4562 | 0.6 million | 252,000 | 85,000 | 11,600 | 5% |
| | 3 million | 284,000 | 80,000 | 6,900 | 2% |
| | 7 million | 370,000 | 45,000 | 5,700 | 2% |
| Filters and logged lookups | 1 million | 307,000 | 220,000 | 251,000 | 82% |
| | 8 million | 323,000 | 222,000 | 229,000 | 71% |
| | 18 million | 322,000 | 192,000 | 184,000 | 57% |
| With the two changes below, and others to the commit path | 1 million | 249,000 | 274,000 | 289,000 | 116% |
| | 7 million | 247,000 | 259,000 | 264,000 | 107% |
| | 18 million | 264,000 | 209,000 | 238,000 | 90% |

Ratios above 100% show the noise of this machine. `BenchmarkRequestIDs`, with 5 million IDs, separates the costs:

| Each new ID | Screening, on the leader | Check and append, on each apply queue |
|---|---|---|
| UUIDv7 | 21 ns; 17 ns in the second run | 741 ns; 570 ns |
| UUIDv4, at first | 1,537 ns | 1,595 ns |
| UUIDv4, after the lines of all filters are prefetched before any is tested | 639 ns | |
| UUIDv4, after the filters of recent requests also take random keys, and vouch for the addresses from A on | | 663 ns |

Both changes were measured in one run, each in its own column, and that run was a fifth faster for UUIDv7 too. The roofline of the screening is one overlapped miss of the CPU cache, about 150 ns; finding each run's block still takes dependent loads.
0.66% of the IDs needed a lookup. With a cache for a sixth of the filters, 75% did, at 6.7 µs each from the page cache. A UUIDv4 took 8.5 bytes more of the runs than a UUIDv7, filter included, and 6 more of the segments.

## Limits

- Beyond the cache, every random ID takes the query, with a round trip and a read for each uncached run.
- After a merge in the archive, a rebuild or a split, lookups read the archive until the filter is copied.
- Records above 64 KiB are not logged, so each replica reads those itself.
