# A missing history file passed the scrub and stopped the node

**Found by** an independent tester (a model) of replication and storage. A sealed segment was deleted under a running replica. Five scrub passes reported
nothing. The next snapshot ended the process with `link ...: no such file or directory`, and after its restart the shard had no majority.

**Cause.** The verifier took every missing segment for an archived one, the scrub took every missing file for a merged one, and the export did not mark
a failed link as damage. The export, its verification and the open each had their own idea of which files a state needs.

**Fix.** `state.listFiles` is the one list of runs, receipts and local segments. The export links it, and exports, backups and the scrub verify it with
`verifyFile`. A verifier asks the log whether it has deleted a missing file, and otherwise reports damage. A failed link of a missing file, and the copy of a
short open segment, are damage too. In a split they close only that replica's machine ([failed machines](failed-machines.md)).

**Cost.** None measured.

**Tests.** `TestScrubAndExportFindDamageInEveryFile` removes, empties and flips each file in turn, and fails on a3c38c8.
`TestScrubSkipsMergedRunsAndDroppedSegments` covers the other direction, and `TestSplitSurvivesMissingSegments` real processes.
