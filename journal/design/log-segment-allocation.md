# New log segments without zeros

**Problem.** At 240,000 actions/s three nodes wrote 470 MB/s to one virtual disk, and in two of four runs all their syncs stalled together for up to 636 ms. That is 2 kB an action, of which the entries
are 0.75. The log keeps all entries until checkpoints release them, which takes 20 to 40 s at that rate. Until then every segment is new, and was written twice: first with zeros, so that a sync changes no metadata.

**Options.** One direct, synchronous write into a prepared file of 16 MiB, alternating between the two files, on ext4 without a journal and a busy machine. Cells are the median and the CPU time, in µs.

| Write | Filled with zeros | Allocated with `fallocate` |
|---|---|---|
| 8 KiB | 176; 33 | 262; 49 |
| 32 KiB | 158; 32 | 238; 45 |
| 128 KiB | 242; 35 | 365; 54 |

So allocation makes every sync of a segment's first use half as slow again. A file system with a journal should lose more, which was not measured. Zeros are the better choice while they are few.

**Choice.** A new segment is only allocated if the previous one filled at over 24 MiB a second. Allocation still reserves the space, so a full disk fails the preparation as before. A recycled segment has no such cost.

| `peak --scale 0.1 --stored-scale 0 --rate 120000`, 12 s, one run each on a busy machine | Written, with the import | The median action's sync stage |
|---|---|---|
| Zeros | 3,629 MB | 0.6 ms |
| Allocation | 2,429 MB | 0.6 ms |

**Not built.** S2 would shrink the entries by 30%, for about 1 µs an action and a new entry format.
