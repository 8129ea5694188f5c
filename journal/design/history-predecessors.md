# The history of a merged shard

## Problem

A split gives both halves the whole history by hard links. A merge has two histories with unrelated addresses, indexes and archive manifests, and the merged shard must answer for both: request IDs, pages of accounts and books, provenance, the feed and the audit.
After a year one shard has 17 TB of segments, so the merge may not read them.

## Options

Only the last was built. The figures of the others are computed.

| Option | Why not |
|---|---|
| Rewrite both into one log | Days of I/O after a year, and every archived object is written again |
| Renumber the pages of one log, and append them to the other | Page checksums and postings hold the numbers, and the search by time needs rising timestamps |
| Archive the smaller shard whole, and list its runs in the other's manifest, [as first planned](archived-indexes.md) | It needs a redundant archive, which is off by default, and a second mechanism without one. A merge would wait for the store |
| Continue one log, and close only the other | One predecessor less for each merge. But the open log has the other's slots from before their split, so each of its reads would need slots that depend on the time |
| **Close both, and start an empty log** | |

## Design

**A predecessor is an ordinary log that gets no record.** It has its own state inside the merged one, and its files have a prefix in the same directory. So the archiver, the scrub, snapshots and backups handle it with the code that they had.
Predecessors do not nest: a merge takes both lists, narrows each entry to its shard's slots, and keeps one copy of a log that both have inherited. A split changes nothing.

**Each slot has one chain of logs.** The merged log's *generation* is above those of its parents, and that names it without any random ID. A request ID, an account and a book are searched in the chain of their slot.

**Copies from before a split** are in both parents.

| Read | How a record counts once |
|---|---|
| Request ID, account, book, related account | Only the log with the subject's slot is searched |
| Scan | Each record is trimmed to its log's slots. The feed and the audit already add up parts |
| Item | All logs are searched, and equal bodies at one position are dropped. The others are joined, with a departure before its arrival |

Trimming an item's records to the slots looked simpler, but was not built: `get_item` starts at the slot in the item's ID, and the mint may be on any account of that slot's shard at the time.

**Messages from before the merge are ignored.** A replica sends its proposal for the archive manifest to the leader of its first slot. After a merge that would have entered a run of the old log in the new log's manifest, and allowed the deletion of indexes that nothing replaces.
A logged request lookup has an address of the old log, which would have hidden the newer records of its ID. Both now carry the generation.

**A predecessor leaves the disk as if it had been continued.** It keeps the segments that would be local if its successors' pages were its own. With none kept from the start, the retries of requests from just before a merge would have needed the archive.

**Queries across shards** assumed that ranges only shrink. The feed now joins the cursors of a merged shard, and the one that is ahead drops its unsent parts, since two cursors seldom stop at the same timestamp. An audit and an export check that their checkpoints
cover each slot once, and take them again if not.

## Cost

One shard was split and merged again 128 times, with 10,000 generated records in between and a tenth of the IDs random. The files were local and cached, and the machine had a load average of 25. Each figure is one run.

| Merges | `MergeExports` | Open | State | Files | Screening a new UUIDv7, a UUIDv4 | UUIDv4s that need a lookup | Page of an account without records | Scan of a record |
|---|---|---|---|---|---|---|---|---|
| 1 | 0.7 ms | 0.3 ms | 2 kB | 4 | 25 ns, 0.2 µs | 0.02% | 5 µs | 0.49 µs |
| 16 | 3.9 ms | 1.4 ms | 66 kB | 66 | 25 ns, 2.5 µs | 0.2% | 0.2 ms | 0.67 µs |
| 128 | 11 ms | 7.5 ms | 544 kB | 536 | 24 ns, 11 µs | 1.8% | 0.5 ms | 0.46 µs |

A merge links the local files, as a split does, so with a redundant archive its cost does not depend on the number of records. It does grow with the number of earlier merges, as every column does.

## Open

- Each predecessor keeps its last, partial segment and the runs that index it: on average 32 MiB and about as much again. Padding that segment would let it go, but replicas with different segment sizes would then disagree on the page count.
- A shard that merges daily has 730 predecessors after a year. Rewriting small neighbours into one log would bound that.
- Searches of 16 predecessors overlap their reads of the archive's indexes. That was not measured with a slow store.
