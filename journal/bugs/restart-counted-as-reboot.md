# A plain restart counted as a reboot

**Found by** two independent testers (models), of replication and of upgrades.

**How it showed.** A restarted node's replicas were suspect, so with another node down every shard waited for an operator. Either its last reboot had
been on a full disk, or its first start after the upgrade from 6646bba had failed.

**Cause.** A failed write of `lineages` was repeated only at the next handshake with the same node, which never comes for the node's own lineage.
The position file of 6646bba was deleted when it was read, before a position was stored in the new one.

**Fix.** The write is repeated every 250 ms and at a clean stop. The old position file is deleted with the first stored position, which precedes any acknowledgement.

**Cost.** None.

**Tests.** `TestLineageIsSavedOnceTheDiskHasSpace`, `TestInheritedPositionSurvivesAFailedStart`.
