# A stop waited for checkpoints on a full disk

**Found by** a model that read the code, and then reproduced on real nodes.

**How it showed.** A node with a full disk and over 1,024 entries since its last checkpoint spent 6.0 s of its stop on a wait for a checkpoint. It served nothing by then, and lost nothing.

**Cause.** [The stop's checkpoints](../measurements/readiness-after-a-restart.md#change) are awaited until a deadline, but a host without space starts none.

**Fix.** The wait ends once the disk counts as full, and omits a replica that has failed. The second case is by reading. A disk that hangs still takes the 6 s, since nothing tells it from a slow one.

**Cost.** A node whose disk counts as full, but would hold the checkpoints, may replay its log at the next start, as it did in 57a4dd7e.

**Test.** `TestStopWaitsForNoCheckpointOnAFullDisk` fails without the fix.
