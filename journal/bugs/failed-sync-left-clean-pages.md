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

**Limit.** The kernel does not evict a page that another process has mapped. The fix was tested on the simulated disk, not on a failing device.

**Tests.** `TestFrameOfAFailedSyncDoesNotCountAsDurable`, and the planted bug `replay-pages-of-failed-sync`.
