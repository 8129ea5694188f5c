# A torn block in a checkpoint destroyed a shard

**Found by** an independent tester (a model) of power loss, with a file system that garbles the blocks being written. All machines lost power while two replicas synced Pebble's
manifest or the open history segment. Both were set aside, and the shard was gone. [An earlier entry](../design/torn-blocks.md) had assumed that only one replica is hit at a time, but a
split and a start make all replicas checkpoint together.

**Cause.** History pages have 2 KiB, so after half of all checkpoints the next write rewrote a block with a synced page. Every edit appended to the manifest's last block. The replica
then gave up its vote ([failed machines](failed-machines.md)).

**Fix.** The history's state holds a page that fills only half a block, and the file gets it later with its neighbour. Segments stay identical on all replicas and to those of earlier releases.
An earlier release's state still needs the half block, so the open commits an equivalent new state before anything is written. The manifest is stored as frames of whole blocks.

| option for the manifest | |
|---|---|
| A new manifest for each edit | Pebble's rotation rule ignores `MaxManifestFileSize` until the edits outweigh the live tables. |
| Pad with empty records | Pebble's `Checkpoint` copies as many bytes as its own writer has counted, so the reader needs a wrapper anyway. |
| Rewrite and rename the file at each sync | Not built. No format change, but two syncs and the whole manifest for each edit. |
| Frames in a file system wrapper (chosen) | One write and one sync, as before. |

An export now also has the marker of its last commit. Without it, the child of a split with a shortened manifest opened with an earlier state of its parent, or stopped the node.

**Cost.** The state has version 2 and up to 2 KiB more. An edit of the manifest takes at least 4 KiB, and a new manifest starts after 64 KiB of edits. Pebble's own tools cannot read it.

**Tests.** `TestTornBlockDamagesNoPageOfTheCheckpoint`, `TestTornBlockOfTheManifestUndoesOnlyItsOwnCommit` and `TestExportWithARolledBackManifestIsCorrupt` fail on a3c38c8.
`TestStateOfVersion1IsReplacedBeforeItsLastBlockIsWritten` covers old data. The simulator's power loss now garbles cached blocks too, which it had excluded.
