# After a reboot, a superseded original stopped its copy

**Found by** two independent testers (models), of replication and of the operator's tools.

**How it showed.** A node had moved to another address by a copy of its directory. The old machine rebooted, its node took over with the old disk, and the healthy copy exited.

**Cause.** The mark of supersession was only in shared memory, and the original probed only the address in its own old cache.

**Fix.** The mark is the file `superseded` in the data directory. It names the lineage, so it does not stop a successor that shares the directory. Before
a node starts a new lineage, it asks other nodes for its present address and probes that too, which covers an original that was never refused.

**Cost.** A start after a reboot takes up to 1 s longer if one of the nodes that it asks is silent. To return to the original, an operator deletes `superseded`, not the position file.

**Tests.** `TestRebootedOriginalDoesNotEvictItsRunningCopy`, `TestOriginalIsFencedOnceItsCopyHasTakenOver`.
