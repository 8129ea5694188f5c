# One unreadable base left no space for later bases

**Found by** an independent tester (a model) of the backup's fixes.

**How it showed.** The location had space for 3.6 bases, and a part of the newest became unreadable. One more base completed, and then none.

**Cause.** [The retention did not count that base](listed-but-unreadable-object.md), and so kept the one before it. It deleted only what preceded that one, so three bases stayed.

**Fix.** An unusable base between two intact ones is deleted once the later of them is older than `--retain`. No retained time needs it then, even if the cause is only an outage.

**Not covered** (from reading). An unusable base stays while it lacks an intact one on either side, so a location that is already full then needs an operator. The retention does not log the unreadable part.

**Test.** `TestRetentionDeletesAnExpiredUnreadableBaseBetweenIntactOnes` fails without the fix.
