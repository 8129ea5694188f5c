# Consecutive large reads time out if every link is slow (open)

**Found by** an independent tester (a model) of [the fix for a saturated link](client-stayed-on-slow-node.md).

**Symptom.** With a session and links of 150 kB/s, 6 of 12 consecutive large reads timed out. With two concurrent reads 12 of 33 did, and all 24 before the renewal link. No session expired.

**Cause.** Only one transfer may delay the change of node after a failed renewal. The next restarts on a node that is no faster.

The C++ and C# SDKs [have the same rule](engine-sdks-stayed-on-slow-link.md).

**Failed attempt.** d8b1ffa protected every transfer, and a client then never left a single slow node, which was worse.

**Test.** `TestKnownIssueConsecutiveLargeTransferIsRestarted` shows that decision, not the timeouts.
