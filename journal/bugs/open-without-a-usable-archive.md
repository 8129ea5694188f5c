# An open without a usable archive stopped the node, or never ended

**Found by** models that read [two](logged-repeat-without-an-archive.md) earlier [changes](short-read-of-the-archive.md). Reproduced on three nodes, by deleting a stopped replica's first segment and
its marker, as an earlier release could leave them.

| Case | Before | After |
|---|---|---|
| The node has no `--archive` | It exited, with its other shard | A snapshot repaired the replica |
| The object is truncated, and the peers have the segment | Still waiting after 25 s | A snapshot repaired the replica |

**Cause.** Only a running replica took a missing archive for damage, and the open returned the plain error. The stores gave a truncated object the same kind of error as an outage.

**Fix.** The open and the running replica share one classification. A store returns `ErrTruncatedObject` for a file that ends early, a complete response that is too short, or status 416.
An interrupted response, or one of unknown length, stays an outage. So does a missing object, since an unmounted directory looks the same, and any object of a redundant archive, which the peers may lack too.

**A flaw of the first attempt.** If the peers had the same directory, their snapshots needed the segment too, and the node without `--archive` failed 22 times in about 30 s.
A log whose open has read the archive now writes its memtable as a run at its next checkpoint, so later opens and snapshots need no archive. The same run then has one failure.

**Cost.** One smaller run after such an open. If every replica fails this way, the shard waits for a restart with a usable archive.

**Tests.** `TestOpenThatNeedsADeletedSegmentWithoutAnArchiveReportsDamage`, `TestOpenThatNeedsATruncatedObjectReportsDamage` and `TestCheckpointAfterAnOpenFromTheArchiveOpensWithoutIt` fail without the fix.
`TestOnlyAnObjectThatEndsBeforeTheRangeIsTruncated` tests the stores.
