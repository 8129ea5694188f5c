# A fetched gap was not checked with a redundant archive

## Symptom

An independent tester (a model) found it on real processes, in the unreleased [repair of incomplete indexes](../design/index-repair.md). 57a4dd7e had written a gap and copied it back, and had `--archive-redundant` again at the upgrade.
`list_history` then had 12 of 100 records, and 88 repeats executed again, with no warning.

## Cause

The check of the first local run started only without that flag, and with all segments local. The archived run was repaired, but searches used the local one.

## Fix

The check also starts whenever the manifest has a run that may have had a gap, and the local run is refused until it has passed. If a segment is not local, the archiver runs it, so that no task that Close awaits reads the archive.
A failed step is repeated, and an unchecked local run replaces no archived one. Checking every first local run before its use was rejected: a young, healthy cluster that restarts in an outage would refuse new random IDs.

## Test

`TestFetchedGapIsRefusedAndRebuiltWithAnyFlagsAndSegments`. The tester's case now lists 100 records, and no repeat executes again.
