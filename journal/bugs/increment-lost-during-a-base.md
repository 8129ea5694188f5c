# An increment that was lost during a base made that base useless

**Found by** an independent tester (a model) of storage and the backup tools.

**How it showed.** The location lost its newest increment just after a base had started. The follower exited with status 0, and the restore failed for lack of entries.

**Cause.** The follower wrote the increment again, with entries after the base's cut, and kept the base, whose replay starts at the next increment.

**Fix.** The follower cancels a base if the chain goes back to before its position. Since another command may write the increment first,
`verifyBasePosition` also compares the cut with the stored increments. The follower then replaces the base, retention keeps the earlier one, and a restore uses that.

**Cost.** Each check of a base reads two increments.

**Test.** `TestBaseBeforeARewrittenIncrementIsUnusable`.
