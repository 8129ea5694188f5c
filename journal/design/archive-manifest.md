# Replicas agree on which segments may be missing

## Problem

Each replica inferred from its own files which history segments it had deleted on purpose. Under the first two releases a deletion and a loss left the same files, and the third stored that inference in a marker.
So a [lost oldest segment](../bugs/missing-oldest-segment.md) counted as archived, in that replica's snapshots and backups too, although its peers had it and the archive was not declared redundant.

## Design

The shard's log carries an `ArchiveManifest`, and the history's state stores it, so checkpoints, snapshots, splits and backups have it without further code. It has two counts.

- The *redundant* prefix only rises. A replica with `--archive-redundant` proposes the segments that it has verified and is due to delete. It deletes them once a checkpoint holds that count.
- The *inherited* prefix only falls. A replica without the flag that opens a state of an earlier release proposes what it lacks. The minimum is what no replica has.

A segment that is missing beyond both is damage, and a snapshot repairs it. Any replica proposes, through a query to the leader, until it has applied the result. Maximum and minimum commute, so nothing tracks who has reported.

The counts are in pages. Nodes with different values of `--history-segment-size` give one shard segments of different sizes, but the same pages.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The leader alone declares | A leader that has lost the segment would declare it archived |
| Wait for the reports of all replicas | One that is down would stop snapshots and backups |
| Report at every start | After a restore without the flag, replicas fetch at different speeds, and each restart would make the slower ones damaged |
| Replicate all that is archived, and delete without waiting | It was tried first. The loss of a segment that a replica should keep then passed as a deletion, which an existing test forbids |
| **Two counts that any replica may move, each in one direction** | |

## Cost

One small entry from each replica for each segment. A deletion waits for the next periodic checkpoint, usually 15 to 45 s; if several wait, the replica asks for one. The marker files are gone.

At the upgrade, replicas that have deleted different numbers of segments, and run without the flag, are rebuilt from the one that has most. A backup that is taken before the intact replica has started still lacks the segment,
and its restore needs the archive. The replay of a continuous backup ignores the inherited count, since it has no peer.

## Toward one manifest of all archived history

The digests are still in a receipt file for each segment. They belong in this manifest, proposed in the same way, with the index runs. Local files are then a cache of what it lists. [archived-indexes.md](archived-indexes.md) describes how that was built.

## Evidence

`TestOldestSegmentThatWasLostBeforeTheUpgradeIsDamageIfAPeerHasIt` replaces the known issue. On real processes, the third release wrote 120,000 accounts, segment 0 was deleted on one and on two of three nodes, and its object was damaged.
After the upgrade exactly those replicas reported the segment, the intact one sent a snapshot, and the audit passed.
