# Full disks kept the history that the archive had

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. An outage of the archive filled all disks. When it ended, each replica uploaded its 216 segments and deleted none, and no action committed.

## Cause

A deletion needs a count in the manifest, that count needs a log entry, and a full disk accepts no entry and leads no group.

## Fix

With less than 256 MiB free, a replica takes its own count into its state and requests a checkpoint, which runs down to 64 MiB. The count is a maximum that only permits deletions, and each replica reads an object back before it deletes the segment, so
the order does not matter. It goes on to propose the count.

A reserve for the manifest's entries would have needed elections and replication on full disks. Refusing actions earlier does not help if the followers fill first. The cost is one `statfs` for each step while a proposal waits.
Below 64 MiB, which the node's own writes did not reach in the script, the operator still has to free some space.

## Test

`TestReplicaWithAFullDiskDeletesArchivedSegmentsWithoutALogEntry`. The tester's script, adapted to confirm the directory, ends with 3 segments on each replica and a committed action.
