# A peer answered a copy before it had saved its lineage

**Found by** a review of the known issues (a model), on a registry alone.

**How it showed.** A peer with a full disk admitted a copy, and was killed. After its restart it admitted the original, which could thus regain a quorum. No fork was shown.

**Cause.** A failed write of `lineages` refused nobody, so that a full node could still reach its peers. Supersessions that a third node passed on were always written in the background.

## Options

| option | result |
|---|---|
| Refuse the connection until the write succeeds | Not built. It does not cover the word of a third node, and cuts the node off from the status too. |
| Block the connection's reader until then | Not built. A hung disk would stop calls and pings. |
| Drop the replicas' frames until then | Not built. Every reboot of one node would lose appends on all the others. |
| Hold those frames, and send them after the write (chosen) | One gate covers handshakes, third nodes and detours. Beyond 16 MiB frames are dropped. |

The gate alone would silence a full node whenever a peer reboots. So the file now has two preallocated slots of at least 64 KiB, which are overwritten in turn, and it is enlarged when a slot is half full.
It is read [past the page cache](failed-sync-left-clean-pages.md), like the log.

**Cost.** When a node reboots, the Raft frames of every other wait for one write and sync. Each Raft frame costs two atomic loads. Neither was measured.
On a full file system that copies on write, or one that was full before the upgrade, a node's replicas are silent from a peer's reboot until there is space.

**A mistake on the way.** The first gate sent its frames under the registry's mutex, which a frame on a detour acquires. That was found by reading, and the test's network now does the same.

**Tests.** `TestNewLineageRecoversOnlyOnceItsPeersHaveSavedIt` fails with the binary of 6d71639. `TestReplicasSendNothingWhileAPeersLineageIsUnsaved`, `TestSupersessionIsSavedOnAFullDisk`, `TestPowerLossDuringAWriteKeepsEverySavedLineage`.
