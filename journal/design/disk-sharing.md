# Sharing one disk between the log and bulk writes

## Problem

At 300,000 actions/s, log writes took 30 to 200 ms in episodes of several seconds, twice from second 43. `peak --with-operations` was slow from about second 60.
[tail-at-300000.md](../measurements/tail-at-300000.md) suspected that the virtual disk cannot sustain 360 MB/s.

## What is written

A throwaway file system counted every call by source. [docs/storage.md](../../docs/storage.md#sharing-the-disk-with-the-log) has the table for 280,000/s. In that run the device saw 364 MB/s
in 10,100 requests a second, of which 4,300 were flushes, and 15 discards with 12 MB. Over 99% of the syncs are the log's. The file system is ext4 without a journal,
mounted with `discard`. With operations at 60,000/s, in MB/s: log records 42, their padding 22, the backup 44, checkpoints 28, segments 21, the archive 14 and runs 10.
Neither run had a compaction. At a quarter of the size with 1 GiB a node, compactions wrote 66 bytes an action.

## What delays a log write

Three threads each overwrote 40 KiB of a pre-written file every millisecond, with `O_DIRECT` and `O_DSYNC`. Other work alternated at random, four times 1 s each, while other jobs used the guest too.

| Other work | p50, ms | p99 | p99.9 | Maximum |
|---|---|---|---|---|
| None | 0.41 | 2.0 | 4.5 | 12 |
| Appending 200 MiB/s, written back every 128 KiB | 0.44 | 2.2 | 4.0 | 6 |
| the same, every MiB | 0.43 | 2.5 | 4.9 | 8 |
| the same, every 32 MiB | 0.39 | 5.9 | 23 | 25 |
| Direct writes of 1 MiB at that rate: to new blocks; to old blocks | 0.44; 0.41 | 3.3; 3.2 | 7; 12 | 26; 18 |
| Deleting 256 MiB/s: in files of 64 MiB; of 16 MiB | 0.40; 0.36 | 2.4; 4.4 | 16; 7 | 19; 9 |
| the same by truncating 1 MiB at a time | 0.38 | 2.1 | 5.0 | 6 |
| Creating and syncing 200 small files a second | 0.44 | 2.6 | 31 | 71 |

The device behaves as one serial queue. A write occupies it for about 0.7 ms a MiB and a discard for 0.25. Deleting a file of 12 GB stalled the writers for up to 127 ms at a time.

Four guesses about the episodes were not confirmed:

| Guess | Experiment | Result |
|---|---|---|
| A rate limit | 610 MiB/s in all for 100 s, cycling over 14 GB | p99 1.5 ms, maximum 8 ms |
| The host's cache fills | 42 GB of new blocks at the same rate | p99 2.2 ms; one stall of 256 ms, beside another job's burst |
| New blocks are expensive | New and old blocks in turn | 0.3 ms more for a MiB, so recycling files was not built |
| The guest's memory | 48 GiB resident, and 560 MiB/s of bulk writes | Slow in a first run: p50 1.7 ms, p99 13 ms. A second, which also recorded CPU steal, was fast and slow at any size up to 60 GiB |

In that second run the median followed the steal: 0.3 ms with none, and 1.9 ms with four cores' worth. So the host sets the device's speed, and the product controls only how much is queued
ahead of a log write. **The episodes' cause is still not proved.** A run of 84 s at 280,000/s had none, so second 43 is not an event of the product.

## Kept

That run switched the write-back every few seconds:

| Write-back | Seconds | Log writes over 8 ms |
|---|---|---|
| Each file submits its own MiB at once | 26 | 14 |
| **One request of 256 KiB in flight for each node**, which also wrote the paused seconds' backlog | 39 | 1 |
| Paused, except for syncs | 13 | 0 |

The actions' p99 did not differ visibly, since the disk was fast. 004741e has that queue, truncates deleted files in steps, and slows the background writers while requests are slow.
The last two have no measurement of their own in the product. Waiting for a write-back consumes its error, which a later `fsync` then misses, so the file keeps it.
A deleted file may still be open in a view or a transfer. It is truncated only if the kernel grants a write lease on it, and after its directory has been synced.

`peak --with-operations` for 120 s, with the counters compiled in and other components' changes of the same day:

| Commit | Checker | p99, ms | Worst window, ms | Longest feed lag, ms | Longest log write, ms |
|---|---|---|---|---|---|
| 3ae82f4 | not run | 23 | 37 | 143 | 17 |
| 0b50180 | passed | 16 | 20 | 119 | 41 |

The first run's slowest seconds had 4 to 7 cores of steal. One of three earlier runs had passed too, so two passes are weak evidence. A verified run of 80 s at a quarter of the size,
at 20,000/s and with compactions, had a worst window of 31 ms.

Both varints of an index posting are now coded as one word (0b50180). In three alternating runs of `BenchmarkAppend`, writing leaves took 1.68, 1.77 and 1.78 s before and 1.36, 1.21 and 1.31 s after.
Reading them took 0.89, 0.93 and 0.94 s, then 0.66, 0.47 and 0.66 s. Those functions were 2.7% of a profile of `peak` that included merges.

## Not built

- **Compressing the log.** On a real log, S2 saves 28% of frames of 14 kB and 35% at 60 kB, for 2.2 ns a byte, which is 1.4 µs an action on the commit path. The fastest zstd saves 45% for 13 ns, and Huffman coding 17% for 2.3 ns.
- **Log writes of 512-byte sectors** would save 4% of the bytes at 280,000/s, and make a device with 4 KiB blocks read before it writes.
- **One archive copy for each segment.** Two replicas sometimes copy the same segment at once, which was 15% of the archive's writes. The second rename discards the first copy in one step of about 15 ms.
