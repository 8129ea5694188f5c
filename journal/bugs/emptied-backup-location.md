# A follower reported success for an empty location

**Found by** an independent tester (a model) who tried the bug reports of other backup tools.

**Symptom.** After its directory was replaced by an empty one, the follower kept the metric current and exited with status 0. The location had no base.

**Cause.** It knew of the base and of the previous increment only from memory.

**Fix.** Before each increment it reads the digest of the previous one. Before it sets the metric or exits with status 0, it reads the newest manifest, and lists that base's parts and all later increments. If one is missing it logs an error and takes a base. It [probes their content](listed-but-unreadable-object.md), and does not read all of it again.

**Cost.** One small read each second, and three listings every 30 s.

**Tests.** `TestFollowerReplacesAnEmptiedLocation`, `TestFollowerReportsNoSuccessWithoutItsObjects`.
