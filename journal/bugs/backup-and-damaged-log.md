# A damaged log record on the leader stopped the continuous backup

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** The follower logged "fails its checksum" for the whole run, although two replicas had the entry.

**Cause.** It asked the other replicas only if the leader had released the entry.

**Fix.** It asks them after any error. A read error has the code `DATA_LOSS`, and counts as a gap if no replica has the entry.

**Cost.** Nothing.

**Tests.** `TestLogIsReadFromEveryReplica`.
