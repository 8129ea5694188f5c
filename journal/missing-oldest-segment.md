# A missing oldest segment was taken for an archived one

**Found by** an independent tester (a model) of storage and backups. The nodes had `--archive` without `--archive-redundant`, and a stopped one lost its first segment. Nothing reported damage.
After two disk replacements no replica had the segment. A backup lacked it too, and the restored nodes exited at their start.

**Cause.** Nothing recorded a deliberate deletion. The open and the verification of exports inferred it from a receipt without a segment.

**Fix.** The empty file `N.dropped` is synced before segment `N - 1` is deleted, and every export has one. A missing segment from `N` on is damage, at an open, in an export and for a query.
Deciding by the node's flag was rejected: a cluster that is started without it would fail every replica. So was fetching the segments back, which could fill that cluster's disks.

**Cost.** One empty, synced file for each deleted segment and each export. Not measured. Earlier releases recorded nothing, so the first open of their directory still infers the count,
and does not detect such a loss from before the upgrade. The same holds if the marker is lost together with the segment.

**Tests.** `TestMissingOldestSegmentWithAReceiptIsDamage` and `TestLogOfAnEarlierReleaseOpensAndRecordsItsDroppedSegments` fail without the fix.
