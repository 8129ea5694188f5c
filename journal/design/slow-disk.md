# The log on a disk that has run out of bandwidth

## Problem

At 240,000 actions/s the syncs of all three nodes [stalled together](collections-and-followers.md#the-disk) in most runs, and `market-crash` had slow seconds after its import. [The measurements](../measurements/disk-stalls.md) show two causes.
The virtual disk sustains only 250 to 350 MB/s once several gigabytes are dirty on its host. And the ledger then gave most of that to its bulk writes.

## One write-back request in flight

Each file that was being synced had a request of its own, which doubled every 125 ms up to 16 MiB. So the slower the disk, the more was queued ahead of the log: up to 576 MiB for the 36 checkpoints after an import.
A saturated disk is no faster for that.

Now a node's files take turns, and a request grows only while it takes at most 5 ms. That limit alone would hold a disk with a latency of 10 ms to 25 MB/s, so it is at least three times the shortest request of the last 10 to 20 s.
The shortest is used, not the mean, because nodes that share a disk would otherwise raise each other's limits.

| Simulated serial disk, 12 syncs of 64 MiB on each node | Longest log write | The syncs' share of the bandwidth |
|---|---|---|
| 400 MiB/s, before | 439 ms | 1.00 |
| 400 MiB/s | 2.0 ms | 0.96 |
| The same, shared by three nodes | 4.9 ms | 0.99 |
| 4,000 MiB/s | 2.1 ms | 0.85 |
| 400 MiB/s with a latency of 10 ms | 18 ms | 0.49 |

**The cost** is the last column: concurrent syncs no longer overlap their latencies. `TestConcurrentSyncsLeaveTheDiskToTheLog` is this table.

## Compressed entries, only while the log waits

The log is half of the bytes, and the only part that cannot wait. A recording of `peak` with entries of 7 kB gave:

| Method | Size | Encoding, ns a byte | Decoding |
|---|---|---|---|
| **S2** | 0.69 | 2.2 | 0.8 |
| MinLZ | 0.69 | 2.1 | 0.8 |
| S2, better | 0.65 | 4.0 | 0.8 |
| S2, then Huffman | 0.63 | 4.9 | Not measured |
| Fastest zstd | 0.60 | 8.4 | 2.3 |

| Where | For | Against |
|---|---|---|
| The leader compresses the entry | Once instead of three times, and fewer bytes between nodes | Every replica decompresses on its apply queue into new garbage. Backlogs, checkpoints and replays are bounded by bytes, which would no longer stand for work |
| The log's writer compresses the frame | Local | It lengthens each write, and an earlier release would take the frame for damage and set its log aside |
| **Each node compresses its record** | Local, and overlaps the previous write. An earlier release refuses the record's kind | 1.7 µs an action on three replicas, on Raft's queue |

That is 2% of the CPU, so a node pays it only for 5 s after a sync of 128 KiB once the mean latency has been 4 ms for 300 ms. Without that delay, each collection of a loaded node started it, and an overloaded node still can. A start does not decompress: it needs only the sizes.
It cannot prevent a disk's first slow moment, and a smaller log also means that `MaxLogBytes` keeps more entries.
