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

**Cost.** A second machine that uses the same path for another disk needs that directory once. The first start at a path is not protected, nor is a path that only an earlier release has used.

**Tests.** `TestFollowerNeverWritesToTheMountPointOfItsLocation`, `TestRunningCommandDoesNotContinueAnOlderBackupInItsMountPoint`. `TestEachLocationHasItsOwnReaderID` now creates `catalog` for its second backup at one path.
`TestKnownIssueFirstFollowerWritesToTheMountPoint` shows the first start, and is expected to fail.
