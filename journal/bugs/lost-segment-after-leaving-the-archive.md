# A lost segment went unnoticed after a cluster had left its archive

## Symptom

An independent tester (a model) found it on real processes of 57a4dd7e. A cluster copied all history back and dropped `--archive`. A replica then lost its oldest segment, opened as healthy, and spread the loss with its snapshots.

## Cause

The manifest's count of segments that a replica may lack only rises, so the loss passed for a deletion.

## Fix

A replica whose archive is not redundant writes the empty file `N.retained`, at its start and when its fetch ends. A missing segment from `N` on is damage. A start with `--archive-redundant` deletes the file.

Lowering the replicated count would need the agreement of all replicas, with any mix of flags. A field in the state would stop a rollback. 57a4dd7e deletes the unknown file at its start, which is right, since it may delete segments again.
No export has the file, because each start derives it. It costs three syncs, once.

A replica that has already lost a segment cannot know that. The status now warns of every node that lacks history and has no `--archive`, and a start with the flag fetches it.

## Test

`TestLostSegmentIsDamageAfterAllWereFetched`, also for a replica from a snapshot. The tester's script was adapted to create the confirmation file that a redundant directory now needs.
