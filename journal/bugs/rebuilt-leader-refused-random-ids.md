# A rebuilt leader refused all random request IDs in an outage

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. A replica that was rebuilt while the archive was down later led, and 40 of 40 new UUIDv4s got code 200.

## Cause

A snapshot lacked the copies of the archived runs' filters, so each check had to read the archive.

## Fix

A snapshot has the copies, as the export for a split does. Preferring a leader that has them would fail once all replicas were rebuilt. A snapshot grows by 2 bytes for each random request ID, which the replica would have fetched anyway.

## Test

`TestReplicaFromASnapshotChecksRandomRequestIDsWithoutTheArchive`.
