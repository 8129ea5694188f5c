# A continuous backup that started on an unmounted share wrote to the disk below

**Found by** an independent tester (a model).

**Symptom.** `backup --follow` filled the empty mount point, set the metric and exited with status 0. The share restored 1 of 100 mints. [unmounted-backup-share.md](unmounted-backup-share.md) fixed that for a running command, but not for one that starts, as after a reboot.

**Cause.** An empty or missing directory counted as a new location.

**Fix.** The command sends the location's absolute path with `RetainLogs`, and each node records it in its data directory. A command that finds no backup at its path asks the nodes, before it creates anything.
It exits if one knows the path, or if half of them are silent. The operator overrides that by creating `catalog`.

A mount point in which this bug has left a backup passes for the location. A running command therefore also waits if the directory lacks its newest base and has no later one.
A command that starts there cannot tell, so the upgrade notes ask the operator to empty it.

| Option | Why not |
|---|---|
| The operator always creates a marker | Every documented first start would fail |
| A file on the command's machine | A container or a replacement machine lacks it |
| A field of the topology | It needs a cluster version, and would protect nothing until that is finalized |
| The host name as part of the path | It changes with each start of a container |

**Cost.** A second machine that uses the same path for another disk needs that directory once.

**Tests.** `TestFollowerNeverWritesToTheMountPointOfItsLocation`, `TestRunningCommandDoesNotContinueAnOlderBackupInItsMountPoint`. `TestEachLocationHasItsOwnReaderID` now creates `catalog` for its second backup at one path.

## The first start

The nodes know nothing of a new path, so the first command still wrote below an unmounted share. So did every plain `backup`, such as a nightly one.

Two signs of a mount point now stop a command before it writes:

| Sign | Applies to | The operator overrides it by |
|---|---|---|
| `/etc/fstab` lists the path or an ancestor, and nothing is mounted there | Both kinds of backup, also if the mount point has an earlier backup | Removing the entry |
| The location, or the directory in which it would be created, is empty, and nothing is mounted on it | The first `--follow` | Creating `catalog`, as for a known path, or the documented setgid bit |

| Option | Why not |
|---|---|
| The operator always confirms, as for [a redundant archive](mount-point-became-the-archive.md) | It leaves no case open, but fails every first start, also on a mounted share. There the node deletes the other copies. Here nothing is deleted, and the misplaced backup is whole and restores |
| The second sign for a plain backup too | Its documented target is a new or empty directory, each time |
| The first sign for a restore's output | A stale entry would stop a recovery |

**Cost.** A first `--follow` in a new, empty directory needs one `mkdir`. The tests' and the benchmark's temporary directories are such directories.

**What remains.** A mount point that `/etc/fstab` does not list passes if it has files, if a container has it as a volume, or for a plain backup. Nothing that the command can see tells it from any other directory.
`TestKnownIssueFirstFollowerWritesToAMountPointWithFiles` shows it.

**Tests.** `TestFirstFollowerDoesNotWriteToAnEmptyMountPoint`, `TestPathBelowAListedMountPointNeedsItsMount` and `TestOnlyAnEmptyDirectoryIsAPossibleMountPoint`.

## A mount point that is missing or behind a link

An independent tester (a model) found that both kinds of backup passed the check of `/etc/fstab` if the listed mount point did not exist yet, or was listed through a symbolic link.
The check compared the table's text only with the resolved ancestor of the path that exists.

It now compares the whole path, as given and resolved. It also resolves the parent of a mount point whose name occurs in the path, and touches no other, since a hung share would block it.
A third tester showed that a mount point which is itself a link was still missed if the command named its target. The listing of its parent now finds such a link, unless that lies on a share. A chain of links is not followed.

`TestMissingOrLinkedMountPointNeedsItsMount` and `TestTargetOfALinkThatIsAMountPointNeedsItsMount` fail without the fixes. The testers' scripts pass.
