# Every deletion and replacement of history checks its own condition

## Problem

Three faults had one form. A step acted on something that an earlier step had seen: [a run was damaged](../bugs/index-replaced-without-its-postings.md), [segments may be missing](../bugs/lost-segment-after-leaving-the-archive.md),
[the local runs reach as far as the local segments](../bugs/page-skipped-fetched-segments.md). Each had stopped being true.

The rule now is that a step which deletes, replaces or declares something complete checks its condition when it acts. A failed read, a 404, an empty listing and an empty directory prove nothing.

## The list

These are all calls of `Remove`, `Rename` and `PutObject` in `storage/history` and `storage/archive`, all changes of a manifest or of a version's runs, and the answers that claim to be complete. Each was read for this entry.

| Step | Condition, checked when it acts | Finding |
|---|---|---|
| `dropSegment` deletes a segment | The confirmed manifest allows it; its object was just read back whole, with the digest of the local pages and of the receipt; the directory is confirmed | Sound |
| `dropReceipts` | The confirmed manifest covers them, this process has read the run back, and the catalog has the same digests | It now also needs a run that is known to be complete |
| `dropRuns` | The same, and the files stay until no state lists them | The same. A failed merge kept its inputs for ever |
| `startIndexAppend` continues the manifest, or replaces its end | The pinned local runs and the receipts cover the whole range | **It checked nothing** |
| `startArchivedMerge` replaces several runs | The inputs are adjacent runs of the manifest, and each is known to be complete. The job ends if one leaves the manifest | It spread a gap |
| `repairIndex` replaces a run | It has indexed every page of the range from verified segments. Without the flag, each part went to the store that has the old run | New |
| `ArchiveManifest.merge` takes a run | It starts at a boundary, and adds pages, replaces whole runs, or has a higher level | It cannot see postings. The level carries the writer's check |
| `ArchiveManifest.merge` raises the redundant count | The proposer has read those objects back. The count only permits `dropSegment` | It also excused losses for ever: see `recordRetention` |
| `storeSegment` replaces an object | Each uploaded page has just passed its checksum, the name is the content's digest, and the result is read back | Sound. A false 404 costs an upload |
| `storePart` | The name is new and random, and the part is read back | Sound |
| `fetchIndex` makes a local run the whole index | The archived runs reach the local ones, and each is known to be complete | It checked neither, and could see a closed log |
| `fetchSegment` | The pages pass their checksums and the digest, and a confirmed state has the fetched index | It did not wait for that state |
| `recordRetention` | The directory is synced before the marker is written | New |
| `fetchedIndexCheck` replaces a local run | As `repairIndex`. The old file stays until no state lists it | New |
| `installMerge` | The inputs are adjacent, pinned, and read with their checksums. They stay until no state lists them | Sound |
| `repairReceipts` replaces a receipt | The digest is that of the local segment, or of a listed object that has half of the old one | An empty listing ended the repair as damage. It is now an outage |
| `Open` deletes unlisted files | The state has decoded, and every segment that it needs is there or may be dropped. A receipt goes only if the catalog covers it, or the state lacks its segment | Sound |
| `copyFilters` deletes a copy | None is needed: without a copy, the archived run is read | Sound |
| `ExportWithCopy` renames a copy into an export | It is of the same segment, and not longer than the state's | Sound |
| `endAtArchive` declares a page complete | Its boundary is above all dropped pages, and all that only an archived or incomplete run indexes | **It ignored the runs** |
| `ScreenRequest` and `FindRequest` declare an ID new | No run that may have it is known to have a gap | New |
| A bucket reports a missing object, a truncated one or a listing | The body is S3's own document, and `Content-Range` has the object's size | **A proxy's page counted** |
| A directory reports a missing object, or takes a write | The marker is there, and with the flag the operator's confirmation, also right before the rename | [Sound](../bugs/mount-point-became-the-archive.md) |
| `DeleteAbandonedFiles` | The name is a temporary one, and is an hour old. A paused writer then fails, and reads nothing back | Sound |
| `DeleteObject` | No node calls it for history. `VerifyStore` deletes its own random name | The backup's calls are not in this list |

A node without `--archive-redundant` can still write objects into a mount point that it has taken for a new archive. It deletes nothing, and with the flag it stores and reads each object again before a deletion.

## Test

`TestSimulatedArchiveFaultsCauseNoLossOrWrongAnswer` runs two replicas, with equal or different segment sizes, for 600 seeded events. The store answers 404 and 503, truncates and corrupts replies, lists nothing, and is unmounted, also after its check.
Replicas lose power, change the flag and their local size, swap the leadership, close during a stalled read, and repeat old proposals. Old request IDs and whole listings are checked throughout, and at the end without any archive.

On the code before these fixes all 24 default seeds fail: 5 with false damage from the stale replacement, 1 with a short listing, 6 with the panic and 12 with an unnoticed loss. With the fixes, 300 seeds pass.
The replacement that loses postings needs over 256 receipts, which no seed has, so `TestTransientlyMissingRunIsNotReplacedFromDeletedFiles` orders it. Splits and merges are in `TestOnlyVerifiedFilesOfARedundantArchiveAreDeleted`.

The cluster's simulator accepted any error of the archiver that was neither an outage nor damage, and any other one that came with an injected fault. It now accepts only the injected fault and a full disk, in each joined error.
