# An unmounted share is an outage of the archive

## Problem

A node refused to start while its `--archive` directory was missing, and the systemd unit required the mount. So a failed file server turned the next reboot into an outage of the game.

The usual form of the fault was worse, and no known issue listed it. An unmounted share leaves an empty mount point. A node wrote its objects there, on its own root disk, read them back, and with `--archive-redundant` deleted its segments.
The next mount hid those objects. A missing index object also counted as damage.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Check that the path is a mount point | An archive may be a subdirectory of a share, or a local directory |
| Remember the directory's device and inode | They change with a reboot on NFS, and with a copy of the archive |
| A command that initializes the archive | A further step for every user, and for each upgrade |
| The cluster's ID in the marker | A restored cluster shares the archive of its original |
| **An empty marker file, which only a node that knows of no archive creates** | |

## Design

A write needs `meridian-archive` in the directory, before it and again before the object gets its name. A read that finds no object checks the marker, and without it reports an outage.

An empty directory cannot say whether it is new, so the node's knowledge decides.

| Node | An empty directory is |
|---|---|
| The first node, when it forms the cluster | A new archive. A missing directory still stops this node, as a wrong flag should |
| The first node of a restore whose backup needs the archive, or one from an image that finds its cluster | Not the archive |
| One that joins | Not the archive: the first node has marked that |
| One that has seen the marker, which a file in its data directory records | Not the archive |
| Any other, as after an upgrade or when the flag is added | A new archive, unless a replica has a receipt or an archived run. The marker is written with the first object |

A directory with a segment's object is the archive of an earlier release, and gets the marker. Only the first node touches the directory at its start, since a call of a lost NFS server can block for ever.

The first version wrote the marker at the start of any node with only the files of `init`. An operator's test (a model's) restored a cluster with that node's share unmounted: it marked the mount point, wrote objects there and deleted its segments.
An image from `init` marked it too. The marker is now written when the node forms a cluster, unless the restore's settings have `needs_archive`. Nodes archive only after that, or those that wait to join would report the missing marker.

Two cases remain that a node cannot tell from a new archive: a share that is unmounted when a cluster forms that needs no archived history, and one that is unmounted at the first start after an upgrade, on a node with no open replica that has archived a segment.
They lost history with `--archive-redundant`, so these rules now decide only for nodes that delete nothing. A redundant directory needs [the operator's confirmation](../bugs/mount-point-became-the-archive.md).

## Cost

Two `stat` calls for each object, and one a second. An operator who replaces the archive with an empty directory now creates the marker; the status names the file. So does one who gives `--archive` only to new nodes.

Each start also listed the whole archive into memory, to find abandoned temporary files: about 3 million names after a year of 12 shards. It now holds 1,024 at a time, but still reads all, in the background.

## Tests

`TestNodesStartAndCommitWhileTheShareIsUnmounted` restarts a real cluster without the directory, and then with an empty one. `TestOnlyVerifiedFilesOfARedundantArchiveAreDeleted` cuts the power during the archiver's steps, across splits and merges,
with a store that fails, and that acknowledges uploads which it has dropped, damaged or truncated. After each cut, every object that a replica needs must be intact. It found no further fault.
`TestRestoredClusterWritesNothingIntoAMountPoint` and `TestImageOfTheFirstNodeWritesNothingIntoAMountPoint` cover the first node.
