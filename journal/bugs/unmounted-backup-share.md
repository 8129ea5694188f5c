# A short unmount of its share made the continuous backup delete every earlier base

## Symptom

An independent tester (a model) unmounted the share of `backup --follow` for 4 s. After the next mount the command deleted all bases from before the outage, without `--retain`.

## Cause

The command took the empty mount point for an emptied location, and started a catalog there with epoch 1 and its one writer ID. Back on the share, it found a later version with the same epoch and ID,
which is what its own write with a lost reply looks like. It stored the mount point's catalog as the next version, and each base that this did not list was garbage.

## Fix

| Change | What it covers by itself |
|---|---|
| Each load of the catalog draws a new writer ID | A later version with the same ID now descends from the catalog in memory. Any other volume, such as the older copy of a file server's failover, causes a new load |
| A deletion takes only the manifests whose records this catalog has removed. Any other ends it before the first object, and causes a new load | A volume that changes between a check and a write, or whose newest version has the same number and size |
| A directory without any of the location's subdirectories is an outage | Nothing is written into the mount point or reported as stored, and the nodes keep their logs, so the share's chain continues |

The third changes what an emptied directory means, since a command cannot tell it from a mount point: it now waits. An emptied bucket is still replaced at once.

[backup-started-on-unmounted-share.md](backup-started-on-unmounted-share.md) covers a command that starts while the share is unmounted, and [backup-trusted-absence.md](backup-trusted-absence.md) a bucket's false answers.
`backup` without `--follow`, and `export`, delete nothing at their destination.

## Tests

`TestBasesSurviveAnotherVolumeAtTheLocation` and `TestCatalogDeletesNoBaseThatItHasNeverListed` fail without the first two changes.
`TestFollowerNeverWritesToTheMountPointOfItsLocation` replaces the test that expected a running command to fill an emptied directory.
