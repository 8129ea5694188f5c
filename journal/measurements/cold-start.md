# Starting with a cold page cache

## Problem

After a reboot, nodes took 17 to 23 s to open their stores ([final-check.md](final-check.md)). Evicting a node's files with `posix_fadvise` reproduced the reads.
For 12 shards with 50 million items and about eight checkpoints each:

| Opening | Disk reads | MB | Time, s |
|---|---|---|---|
| The log | 393 | 336 | 0.26 |
| Pebble | 452 | 3 | 0.02 |
| The history | 634 | 35 | 0.08 |
| The state machines | 127,019 | 665 | 2.4 |

A book's header was in the book's slot, so finding the headers read a block for each of 16,384 slots in each table.

## Options

Seeking in parallel keeps the format, but gains nothing on a disk that limits operations. One row with all headers would be rewritten by every checkpoint, however many books are idle.
Neither was built. **The headers moved to the shard's pseudo-slot** (7a185c0). The price is a new format version, and that each half of a split keeps the other's headers, about 20 bytes a book.

That alone gained little. The replay of the log then read the same blocks, which the scan had been loading into the page cache: an online player's row is in every recent checkpoint, and
a pooled iterator reads a block of each. Until its first commit, a store now uses Pebble's `Get`, which stops at the newest table, and it reads the newest tables sequentially
first (3ae82f4). Those two changes were measured together.

All three nodes were killed for 4 s, after 45 s of `peak --scale 0.25 --rate 30000` with 1 GiB each, and their files were evicted. They had 6 cores of a guest whose disk and host were busy,
and the checker was not run. Changes to other components landed in between, so the reads are the better measure.

| Commit | Reads of tables by one node during the stall | Longest stall, s |
|---|---|---|
| 98739f3 | 427,000; 469,000 | 34; 25 |
| 7a185c0 | 392,000 | 31 |
| 3ae82f4; 0b50180 | 102,000; 92,000 | 16; 13 |

## Left

About 25,000 reads a node still reach the disk, one at a time for each shard that replays. They are probably logins, and books, whose rows are spread over all checkpoints. Reading the
accounts of the next entries ahead would overlap them. None of this was repeated on separate machines.
