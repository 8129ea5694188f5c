# The log replayed a frame whose sync had failed

**Found by** a review of the assumptions about outside components (a model), by reading.

**Cause.** After a failed sync, Linux marks the pages clean. The node stopped, as it should. Without direct I/O, its next process read the frame from the page cache, synced again without effect,
and appended. After a power loss the log had a hole before acknowledged frames, and was set aside as corrupt.

**Why the simulator missed it.** Its disk left the writes of a failed sync dirty, so the next sync stored them. It now keeps them readable but off the disk until they are written again or evicted.
That failed 13 of 100 `replica` seeds. With the fix, 400 `ledger` seeds found no such fault in the history or any other file.

## Options

Only the last was built.

| option | why not |
|---|---|
| Require `O_DIRECT` | Some file systems lack it. |
| Write the last frame again | A power loss during that write can tear a frame that was acknowledged, on all nodes at once. |
| Save a copy of the frame first | It needs space, and a node must restart on a full disk. |
| Rewrite only what the position file does not cover | Not every node has that file. |
| Overwrite the frame before the node stops | The process can be killed first. |
| Sync each segment and evict its pages before it is read (chosen) | |

The replay then reads what the disk has, and drops the frame like a torn one. Nobody had acknowledged it.

**Cost.** One sync and one `fadvise` for each segment at a start. Without direct I/O, a restart reads the log from the disk instead of the cache. Neither was measured.

**Tests.** `TestFrameOfAFailedSyncDoesNotCountAsDurable`, and the planted bug `replay-pages-of-failed-sync`.

## A mapped page stayed in the cache

**Found by** the same review. The kernel does not evict a page that a process has mapped, such as a scanner's or a backup agent's.

**Reproduced** on Linux 7.3, with ext4 on a loop device whose backing store was full. A write's sync failed, the page was mapped, and the store got space again. `ReadDurableFile` then returned the 4,096 bytes, and after a remount the disk had none of them.
With the fix it had all. That run called the function, and not a whole node.

**Fix.** After the eviction, `mincore` says whether a page has stayed. If so, a synced copy of what was read replaces the file, so no acknowledged frame is overwritten. It covers the file of lineages too.

| Option | Why not |
|---|---|
| Refuse to start | A reader that merely runs at that moment would stop the node |
| Read with direct I/O | The fault needs a file system without it |
| Copy at each start | A node must restart on a full disk |

**Cost.** The check took 20 µs for 64 MiB, and none of 300 unmapped files on ext4 was copied. If pages stay and the disk is also full, the node does not start, and names both causes. tmpfs is exempt, since its pages always stay.

**Tests.** `TestMappedFrameOfAFailedSyncIsMadeDurable` on the simulated disk, and `TestFileWithAMappedPageIsReplacedByACopy` with a real mapping.
