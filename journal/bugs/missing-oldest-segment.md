# A missing oldest segment was taken for an archived one

> The marker has been replaced by [a replicated manifest](../design/archive-manifest.md).

**Found by** an independent tester (a model) of storage and backups. The nodes had `--archive` without `--archive-redundant`, and a stopped one lost its first segment. Nothing reported damage.
After two disk replacements no replica had the segment. A backup lacked it too, and the restored nodes exited at their start.

**Cause.** Nothing recorded a deliberate deletion. The open and the verification of exports inferred it from a receipt without a segment.

**Fix.** The empty file `N.dropped` is synced before segment `N - 1` is deleted, and every export has one. A missing segment from `N` on is damage, at an open, in an export and for a query.
Deciding by the node's flag was rejected: a cluster that is started without it would fail every replica.

**Cost.** One empty, synced file for each deleted segment and each export. Not measured.

**A loss from before the upgrade.** Earlier releases recorded nothing, so the first open of their directory still infers the count. It cannot tell a loss from a deletion: both leave the same
files. The same holds if the marker is lost together with the segment. A node with `--archive` but without `--archive-redundant` therefore fetches its dropped segments back and checks their digests. That was first rejected because it could fill the disks of a cluster that has
had the flag, so it runs only if all of the node's dropped segments fit in half of its free space and leave 256 MiB. It holds one segment in memory. A backup that is taken before the fetch, or of a node without that space, still needs the archive, and `restore` says so.

The known issue's test expected the verification to fail without segment 0, which would also refuse every valid directory of a redundant archive. Its replacement expects the segment in the export after the fetch.
An independent tester (a model) of storage and upgrades judged that weaker, so `TestKnownIssueOldestSegmentThatWasLostBeforeTheUpgradeCountsAsArchived` is back for what remains: an export before the fetch, without space for it,
or with a damaged object.

**A damaged object.** That tester also found that an open which needed the lost segment waited for good if its object was damaged, although both peers had the segment. Without `--archive-redundant` that is now damage of the replica, which a
snapshot repairs (`TestOpenThatNeedsADamagedObjectReportsDamageUnlessTheArchiveIsRedundant`). If every replica lacks the segment, they need a restart after the object is repaired. An unreachable archive is still awaited.
A damaged object in the fetch is not damage of the replica: in a cluster that has had the flag, all replicas would report it, and none could send a snapshot again.

**Tests.** `TestMissingOldestSegmentWithAReceiptIsDamage` and `TestLogOfAnEarlierReleaseOpensAndRecordsItsDroppedSegments` fail without the fix, and the two tests in `segment_fetch_test.go` without the fetch.
