# A store outage uses up the wait for a silent node (open)

**Found by** an independent tester (a model) of the backup's fixes.

**Symptom.** Drained nodes paused before and after an outage of the bucket of 22 s. The backup logged a gap of 36 s, although they still had the entries.

**Cause.** `follower.gapTime` keeps running while the command waits for the store and asks no node.

**Fix.** None was tried.

**Test.** `TestKnownIssueStoreOutageUsesUpTheWaitForASilentNode`.
