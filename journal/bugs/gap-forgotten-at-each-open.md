# Each Open forgot the gap of an index

## Symptom

An independent tester (a model) found it on real processes, in the unreleased [repair of incomplete indexes](../design/index-repair.md). All nodes had reported a gap that 57a4dd7e had written, and refused the repeats of its requests.
After a merge or a restart they executed those again for 1 to 4 s. After a rolling restart in an outage of the archive, 79 of 79 repeats did.

## Cause

A run was trusted until a check had failed, and that result was only in one `Log`'s memory. A split, a snapshot and a restore lost it in the same way, and the time before the first check had the same fault.

## Fix

A run of an earlier release answers no search until it has passed. The design has [the options and the cost](../design/index-repair.md#a-run-is-not-trusted-before-its-check). Since requests now wait for the check, it reads 96 segments at a time,
starts with the runs that searches need, and goes on after a damaged run. The highest request key of an unchecked run is not trusted either, because a merged shard skipped its predecessors by it.

## Test

`TestGapIsRefusedBeforeItsFirstCheckAndAfterEachOpen`, and `TestCheckedRunNeedsNoArchiveForNewRandomIDsAfterARestart` for the healthy case. The tester's cases, with a merge and with a restart, now refuse all repeats.
The helper `assertAllAnswers` lets a minute of simulated time pass after its restart, for the check of a fetched run. Its assertions are the same.
