# An unreadable table stopped the leader that exported a snapshot

**Found by** an independent tester (a model), who failed the reads of one table with `EIO` during a drain.

**Cause.** A snapshot is verified through hard links in the directory of exports, which [the policy for read errors](unreadable-file-stopped-every-start.md) did not cover. The error was neither retried nor marked as damage.

**Fix.** The policy covers that directory. An export also takes any other `EIO` for latent damage, so the leader passes on the leadership and is rebuilt.

**Tests.** `TestReadErrorOfAnExportHasTheLeaderRebuilt` and `TestOnlyALastingReadErrorOfAReplicaIsCorruption`.
