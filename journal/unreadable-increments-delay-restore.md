# Unreadable increments after `--until` delay a restore (open)

**Found by** an independent tester (a model) of the backup's fixes.

**How it shows.** With the last 4 increments unreadable, a restore to 10 s before the first of them takes 121 s, and with damaged content 1 s. It succeeds in both cases.

**Cause.** `planReplay` reads backwards, one increment at a time, to find the latest restorable time. Each [unreadable one](listed-but-unreadable-object.md) takes 30 s.

**No fix was attempted.** It would change how a restore finds the end of its plan.

**Test.** `TestKnownIssueRestoreWaitsForEachUnreadableIncrementAfterItsTime`.
