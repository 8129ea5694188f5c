# A mount point became the redundant archive

## Symptom

[The marker](../design/unmounted-archive.md) left two cases open, which were known from reading. On real processes of 57a4dd7e, a cluster formed with `--archive-redundant` on an empty directory, and a replica
deleted segment 0 within 4 s. Once another directory had replaced it, as a mount does, the repeat of the first request failed with `CODE_UNAVAILABLE`.

There was a third case. Any directory with a segment's object counted as the archive, and so did any with a marker. Releases before 57a4dd7e wrote objects into a mount point during each outage of the share,
and a node without the flag can still write both there. Such a mount point passed for the archive at every later outage.

## Cause

Each rule let a node infer that a directory is the share from what nodes had done. Nothing that a node can observe proves that, and a deletion needs proof.

## Options

Only the last was built.

| Evidence | Why not |
|---|---|
| The directory is on another device than the data, or has a network file system's type | A container's bind mount of the host's empty mount point is on another device. A local RAID or a FUSE mount has any type |
| The other replicas see the same random identity, or the same objects | The nodes of one machine share its mount point, and agree. A file server that exports its own empty mount point makes all machines agree. It also needs a new message, and so a cluster version |
| A node with another boot ID answers a probe file in the directory | It needs no message, but accepts that file server too. It writes into mount points, and a cluster on one machine would still need the operator |
| The operator creates the existing marker | The markers that 57a4dd7e has left in mount points would count |
| The operator's step for every directory | A node without the flag deletes nothing, so its users would get a step and no safety |
| **A second file, `meridian-archive-redundant`, which no node creates** | |

## Design

The flag says that the archive loses no data, and the file says which directory that is. It is on the share, so it is absent exactly while the share is, and no node stores a decision about it.

A node with the flag checks the file before each step of the archiver. Without it the step does nothing: no object, receipt, archived run or deletion, and no object that a base of a backup could refer to.
It checks again before an object gets its name, and after it has read one that was already there, since the share can go during a step. Reads need no file, because checksums and digests verify them,
so an upgraded cluster answers from its archive before the operator's step.

A share that is mounted later needs no repair, because nothing was written below it. If the node ran without the flag before, its receipts may name hidden objects. It stores those again at its start,
and reads each back before the deletion, as it did for a replaced archive.

## Cost

One command for each redundant directory, also at the upgrade. Until then the history stays on the replicas, and the status and `MeridianArchiveFailing` say why. One more `stat` for each check. No format changes.

An operator who creates the file in a mount point has declared that disk redundant. If that happens on one machine, the nodes of the others keep their history and report the missing file.

## Tests

`TestMountPointNeverBecomesARedundantArchive` runs the three cases on real processes, then mounts a confirmed share and checks every kind of answer after the deletions. All three fail with the binary of 57a4dd7e.
Its first version counted the files of segment 0, and took a replica that was replaying its log for one that had deleted it.
`TestObjectOfAnUnconfirmedDirectoryIsReadableButNotDurable` covers the share that goes during a step.

An independent tester (a model) had two scripts for it: a share that is unmounted at the formation, with a real bind mount, and one that goes after the flag was added. Both pass, also when they are adapted to confirm the real share, so that deletions are possible.
