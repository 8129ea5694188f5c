# Another cluster took a backup's location over during a partial outage

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** A second cluster's `backup --follow` was started on a location whose newest manifest and last increment returned 503 for 70 s. It started its own chain, and with `--retain` deleted all 12 objects of the first cluster.

**Cause.** The cluster ID came only from those two objects, and an empty ID was accepted. Damage to both had always had this effect. [The detection of unreadable objects](listed-but-unreadable-object.md) let an outage cause it.

**Fix.** The ID is then read from any other manifest or increment. If none is intact, the command neither writes nor prunes: it exits at its start, and retries later on.
Only a running command whose last increment or [newest manifest](cluster-check-stopped-running-backup.md) is still the location's last continues.

**Cost.** A cluster's own command also does not start on a location without an intact manifest or increment. Nothing can be restored from that.

**Tests.** `TestClusterIDIsReadFromEarlierObjects` and `TestLocationOfAnUnknownClusterIsContinuedOnlyByItsWriter` fail without the fix.
