# A leader's hung read ended a backup, and blocked the next ones

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** With a FIFO in place of an exported file, the backup failed after 60 s with `shard 1 did not reply`, and was not repeated.

**Cause.** Only a node's errors started a new copy, and the command's own timeout was none. Changing that alone failed: the next cut got `another backup is in progress`, because the node closed a backup only when its read returned.
The verification after the transfer sends keepalives, so a hang in it had no timeout at all.

**Fix.** The timeout starts a new copy. The node closes the backup when its stream ends. A verification fails after 60 s plus 1 s for each MiB. The new copy is from whichever replica leads then: a leader
whose writes hang has passed its leadership on, and one of which only a read hangs is asked again.

**Cost.** A backup fails after three timeouts instead of one. A disk that verifies less than 1 MiB/s cannot be backed up.

**Tests.** `TestBackupIsRepeatedAfterAReadOfTheLeaderHangs` and `TestVerificationTimesOutOnlyIfItHangs` fail without the fixes.
