# A page skipped the segments that were copied back

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. Nodes copied their history back from the archive, and were restarted while it was down. The pages of an account ended without an error, with 97 of 400 transactions.

## Cause

A fetched segment is durable at once, and the fetched index only with the next checkpoint. After the restart, the segments were local but their index was not. A page that the archive's failure ended claimed to be complete down to the first local segment.

## Fix

The page ends at the later of the first local segment and the first local run, which also covers the states that earlier releases have left. A replica requests a checkpoint after it has fetched the index, and fetches no segment before that,
so "all segments are local" now means that nothing needs the archive. That costs one checkpoint. The status warns of a node without `--archive` that lacks an index.

## Test

`TestPageInAnOutageEndsAtTheLocalIndexIfAllSegmentsAreLocal` and `TestNoSegmentIsFetchedBeforeACheckpointHasTheFetchedIndex`.
