# A merge during the fetch of an index stopped the node

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. A replica closed while a read of its archiver was in progress, and up to three nodes panicked in `fetchIndex`.

## Cause

The archiver checked for a closed log only before its first step. Each later step acquired the version itself, and that of a closed log has no runs.

## Fix

The loop over the steps acquires the version, checks the log afterwards, and passes the version to the step. A check in `fetchIndex` alone would have left the same mistake in the job that appends a run. It has no measurable cost.

## Test

`TestLogMayCloseDuringAnyReadOfTheArchiver`, and the simulation of the archive.
