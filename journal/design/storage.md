# Storage: rows, history and its indexes

[account-storage.md](account-storage.md) covers what is inside the rows. This entry covers the two stores beneath them.

All timings are from a 32-core AMD EPYC guest that other jobs kept at a load average of 25 to 70. A `pread` from the page
cache took 2 to 5 µs there. The history's benchmarks use generated records that resemble one shard's under `peak`.

## The problem

The budget is 40 µs an action over three replicas, 5 of them for the history and 6 for write-back. An action makes about
1.5 records, each with about 5 index entries: request ID, accounts, items, book. One random Pebble write costs 10 µs, so
a row for each of those would cost over 200 µs. Two minutes at 600,000 actions/s must also fit about 30 GB, which
leaves 90 bytes a record with its indexes, and memory must stay level while the history grows for ever.

## Rows: ingest instead of write

A checkpoint already is a large batch, and the Raft log already makes it recoverable. So it is sorted off the apply queue
and ingested as one SST, which is atomic and needs neither Pebble's WAL nor its memtable.

Every checkpoint spans the shard's whole key range, so each compaction out of L0 rewrites the level below. The threshold is
raised so that 8 checkpoints share that. With 330,000 stored values of 1 KB and 30,000 rewritten each time, 40 checkpoints
wrote 1.7 bytes for each changed byte, the import 1.9, and a checkpoint with its share of compaction took 324 ms. The price
is up to 8 more tables to probe in a read. Bloom filters make that small, but only through `SeekPrefixGE` with
`UseL6Filters`: a stored key took 14 µs and an absent one 5 µs. Pebble's default thresholds were not measured.

## Records: own encoding instead of compressed blocks

The first plan was protobuf in compressed blocks. It conflicts with the queries: a player's 50 newest records are in 50
different blocks, so a page costs 50 decompressions. And a block's offset is unknown until it is compressed, so the index
would need a table from block numbers to offsets, in memory or at the price of one more read.

A throwaway test encoded 200,000 records each way:

| format | bytes a record | encode and compress, ns a record | decompress one block |
|---|---|---|---|
| protobuf | 164 | 450 | |
| protobuf, S2, 4 KiB blocks | 107 | 895 | 4 µs |
| protobuf, zstd, 4 KiB blocks | 96 | 1,920 | 10 µs |
| protobuf, zstd, 32 KiB blocks | 89 | 1,460 | 45 µs |
| **own encoding** | **62** | **292** | **none** |
| own encoding, S2, 4 KiB blocks | 59 | 390 | 2 µs |
| own encoding, zstd, 32 KiB blocks | 51 | 820 | 54 µs |

Knowing the fields beats a general compressor on all three counts. 18 of a coordinator's bytes are random (request ID and
fingerprint), so little is left to find. Only bodies of 1 KiB or more go through S2. Pages then have a fixed size, 2 KiB,
and an address is known at the append. Page headers and padding add 2 bytes a record.

The cost is a second definition of the record. A test fills every field by reflection, so a field that is added to the API
but not to the encoding fails it.

The encoding first assumed transaction IDs with the shard in the top bits. They have it in the bottom bits, which would have
cost several bytes a record; they are now rotated before the difference is taken.

## Indexes: tiered runs instead of one index a segment

An index for each sealed segment is simplest, but a lookup then visits every segment, or needs a filter for each in memory:
at 10 bits an entry and 100,000 records a second, a node would grow by 2 GB an hour. So runs are independent of segments and are merged 8 at a time.
Their branch nodes live in a bounded cache, and a run keeps 400 bytes in memory. With ten times the records (2 to 20 million),
a recent item took 2.6 and 2.5 µs, a first page of 50 took 244 and 258 µs, and an old item 37 and 56 µs.

Keys are the real IDs, not hashes. Items that are minted together are neighbours in both key and address, so an entry takes
about 3.5 bytes, 14 to 16 bytes a record.

A page of 50 records misses the hoped-for few microseconds: it is 50 system calls. At 1% of reads that is 2.5 µs an action.
A record cache would have to hold minutes of history to matter, which the page cache already does.

The memtable only appends on the apply queue. Its hash chains are built by the first query that needs them, so followers never
build them.

### The duplicate check

A new UUIDv7 is later than every run, but one client with a fast clock would raise a run's highest key for good. Keys later than
the run's last commit are therefore kept in a small Bloom filter, and a merge drops those that time has overtaken.

In a profile of a real cluster at 30,000 actions/s, the check still took 0.8 µs a call without touching the disk: a lock, the
hash chain's head, link and posting, and each run's summary, nearly all cache misses. The first benchmark had hidden part of that by
using one log, and its CPU figure, a difference of two noisy totals, was useless (155 ns for 1,370 in the profile). It now fills 12
logs in turn and times the background tasks directly. Three alternating runs each, ns a record:

| version | apply queue | background |
|---|---|---|
| first | 889, 829, 791 | 425, 301, 261 |
| one Bloom filter word and one bound decide that an ID is new | 693, 666, 635 | 376, 287, 357 |
| also: new memtables are presized, the last posting is cached, sort buffers are kept | 624, 532, 597 | 328, 243, 278 |

The last three changes were measured together. The sort buffers had been in a `sync.Pool`, which the collector emptied between runs.

### Scans by timestamp

A shard applies a decision whenever it arrives, so after an outage a record may be 30 s older than its neighbours. A page's
running maximum finds where a range starts, but not where it ends. Scanning up to the largest delay seen would make every feed batch
in that window read 30 s of pages. A window in time also fails when a clock jump leaves the hybrid clock creeping by nanoseconds. So
lateness is defined in pages: a record more than 256 pages behind gets an entry in one more index.

The feed's cursor is then only a slot range and a timestamp, valid on any replica and across splits.

## Audit

Rolling each snapshot forward from its place in the log would tie the audit to one replica's addresses. Instead each shard undoes the
few records above its snapshot's closed timestamp, and from there any replica can continue by timestamp. Totals are linear, so a split
in between only divides the slots. Sorting 2 billion IDs to find duplicates was ruled out; a count and a hash sum need no memory, at
the price of not naming the item.

At first all shards scanned at once. Each scan holds a background worker, so a node with many leaders could have had none left for
checkpoints and queries. They now go in eight waves.

## Archive

Keeping the incomplete page in the checkpoint, instead of padding it, makes the segments of all replicas identical. Objects can then be
named by content, and the archive needs no leader, no log entry and no catalogue.

One weakness remains. The duplicate check of a request ID in a deleted segment reads the archive on the apply queue, and every replica
must get the same answer, so it can only wait. Keeping results in the local index would remove that, and would keep most of the bytes
that the archive is meant to free.
