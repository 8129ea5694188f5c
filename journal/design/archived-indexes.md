# History on disks of a fixed size

## Problem

With a redundant archive a replica deleted old segments, but kept all indexes, 25 bytes an action, and one receipt file for each segment. By extrapolation a 4 TB disk was full on day 62 at the game's load, and each day added 6 minutes to a rebuild.
With 104,000 receipts, rebuilding 1.2 GB took 42 s. A page of 50 archived records took 50 reads, one after another.

One of 12 shards writes, in a year at 60,000 actions/s, 263,000 segments of 64 MiB and 3.9 TB of indexes.

## Options

Only the last was built. The figures of the others are computed.

| Option | Why not |
|---|---|
| One index object for each segment | `get_item` and a dormant account's first page would search 263,000 of them. A filter for each is 2 bytes a key, which no cache holds |
| Each replica uploads its own runs | Replicas cut their runs at different records, so the archive has three copies, and the manifest cannot be one. Merging large runs also needs local space |
| Deterministic runs, which every replica writes | They share objects as segments do, but cost three times the merges, and a replica that restarts repeats hours of work that another has done |
| A manifest that lists each segment's digest | 8 MB in each checkpoint after a year, growing |
| A second merge tree on Pebble's shared storage | It has its own manifest on each replica, and its tables are deleted, which backups cannot refer to |
| **Runs in the archive, written by the leader, listed in the replicated manifest, with the digests inside them** | |

## Design

**The same run, with larger nodes.** The writer, the merge and the search are those of local runs. With nodes of 16 KiB, a tree of a terabyte has four levels where 1 KiB gives seven. A run is cut into objects at fixed offsets, so it needs no
list of parts, and its summary is in the manifest. A merge streams from the archive to the archive, one part at a time, and continues after a failed call. It starts again after a restart.

**The catalog is two more trees** of each run: segment digests by page, and a timestamp for every 64th page. They are merged, cached and replicated without code of their own. A digest takes nine postings, which is ugly, and about 54 bytes.
The tree of times replaces a binary search over the archive, about 27 reads after a year, with three.

**Merges go by size, not by level.** The newest runs are merged once they are eight times the first of them. An outage or an upgrade makes one large run, which would strand the small runs before it under a rule of levels.
A year has about five rewrites, so superseded runs take as much space as the segments. Nothing deletes them: the other half of a split and every backup may refer to them.

**A proposal is a run, and the manifest stays contiguous.** It is taken if it starts at a boundary, and adds pages or replaces several whole runs. So proposals may be repeated, delayed or made by two leaders. A run that adds pages may start
at an earlier boundary, which is how a replica replaces a run that fails its read-back, also in a new archive. A run of the same pages is refused, or a delayed proposal could bring the damaged one back.

**Writing and deleting are separate.** The leader archives an index long before it is due. Each replica deletes on its own: after its checkpoint has the run, and after it has read every node back and compared its receipts with the catalog.
Archived runs are merged only once the leader has deleted their local ones, so a replica seldom has to read a large run for that.

**A query's time is its depth.** All runs are searched at once, and then all pages are read at once, with 14 more than the page needs, since it must pass the records after its cursor and see one before its end.

## Toward merging two shards

[Another design](history-predecessors.md) was built, which needs no archive.

The next release can merge neighbours at a cost independent of age, because nothing in an archived run depends on the log that follows it: it has its own addresses, times and digests.

1. The manifest becomes a list of *strands*: an ID, a slot range, a range of timestamps, and runs as they are now. Today's manifest is one open strand. A split copies the list and narrows the ranges.
2. Before a merge, the smaller shard archives all that it has, while it runs, and once more after it is drained. That last step is bounded by seconds of history. Its last segment is short, which the catalog allows, since it stores each segment's page count.
3. The merge entry adds its strands, now closed, to the other shard's manifest. That shard's strand goes on, with the wider range from that timestamp on. Two halves of an earlier split have a common prefix, found by the IDs of their strands, which is listed once.
4. A query of an account, a book or a request ID searches the strands whose ranges have its slot, newest first; one of an item searches all. A scan merges them by timestamp, and trims each record to its strand's slots, as the feed does after a split.
5. A logged lookup stays one address, in the open strand: closed strands are wholly before it.

Without a redundant archive a merge has to move the files, at the cost of a snapshot.

## Toward incremental backups

A base already leaves out what the manifest covers, and its checkpoint has the manifest, which names every older object. A base can also leave out the local segments and runs below the manifest's end: a state opens without them if its
`firstLocalAddress` and its redundant prefix are raised to that end. What remains is at most a quarter of `--archive-local-size`. `backup verify` can walk the catalog. Deleting superseded runs then needs the union of the manifests of all
shards and retained bases, and a grace period for snapshots in flight; the backup's catalog is the place for that.

## Figures

`BenchmarkAged`: one shard on three nodes, SeaweedFS, segments of 4 KiB, 16 MiB of them local, and 15,000 actions/s with a tenth of the IDs random. All shared ten cores of a machine with a load average of 30 to 55, and kept their files in memory.
Each row follows 150 s of load. The pages are of 50 records from the first two minutes, after a restart of all nodes, at 20 ms for each read.

| Segments | Actions, millions | Files | MiB | RSS, MiB | Restart, s | Rebuild, s | First page, median of 30, ms | p99 and worst window, ms |
|---|---|---|---|---|---|---|---|---|
| 56,985 | 2.3 | 8,208 | 20.8 | 996 | 0.29 | 0.96 | 188, 70 | 25, 47 |
| 112,306 | 4.5 | 8,204 | 21.2 | 1,089 | 0.30 | 1.13 | 186, 71 | 28, 289, with the leader stopped once for 0.6 s |
| 167,607 | 6.8 | 8,210 | 21.8 | 1,085 | 0.30 | 1.22 | 198, 75 | 89, 239 |
| 223,011 | 9.0 | 8,201 | 21.3 | 1,131 | 0.29 | 1.13 | 189, 73 | 995, 4,194 |
| 278,424 | 11.3 | 8,209 | 21.8 | 1,091 | 0.41 | 1.17 | 182, 70 | 44, 104 |

- Files, size and pages are level. The last restart and the third rebuild are over 20% above the first; each is one sample, and neither has a trend.
- The RSS is the heap's goal at a limit of 1 GiB, and says little. The leader's live heap in the first row was 161 MB.
- That is a year of segments, but not of actions: the trees are one or two levels lower than real ones. By count, a real year-old page with an empty cache takes 3 reads for its time, up to 2 for late records, 4 for the account, 2 for digests and 2 for pages: 260 ms.
- The latencies are those of a starved machine. In the fourth row the leader's execution and the bots' own sends were both slow, and the leader refused calls. An earlier run had a p99 of 14.7 s in its first row, while the node was reported as slow; it did not
  recur, and its cause is not established. Another had 4 s and twice the files, when the cluster split the shard by its load, so the benchmark now pauses splits.
- With the store slowed to 500 ms a request in the middle of a run, history pages had a p99 of 1.4 s, and actions kept theirs of 9 ms.

Real clusters of 3ff4562 and 6d71639 with dropped segments were upgraded, the first also rolled back and forward. After `finalize-upgrade` their 173 and 123 receipts fell to 16, one local run was left, and the export was unchanged.
1,260 simulated seeds passed, 760 of them with the archive forced on, and in none did an apply queue wait for it.

## What went wrong

- The steps of the archiver stopped at the first error, so a merge of a damaged object ended its log's deletions for good. They are independent now.
- The estimate of the days left passed its unit test and never appeared on a real cluster: it was sampled with the node's usage, which is measured only when someone asks for the status.

## Open

- A damaged archived run that no replica can replace was only reported. It is now [rebuilt from the segments](index-repair.md), unless its catalog is lost.
- Only the archive can tell that a new item or account has no older records. During an outage a page ends at the local history, but a provenance fails.
