# The follower vouched for a truncated increment

**Found by** a review (by a model) of the follower's check of its location.

**How it showed.** The follower exited with status 0 although a restore would stop at a truncated increment.

**Cause.** Nothing recorded the size of an increment. A damaged last increment also ended the chain without invalidating its base.

**Fix.** Each increment has `offset_bytes`, the running total of the earlier sizes. The check compares the difference between the first and the last with the listing.
Sizes kept in memory would not cover a restart or a second command, and reading every increment would transfer up to six hours of log.

**Cost.** One field, and one more read in each check. Damage that keeps an object's size is still found only by a restore.

**Test.** `TestFollowerDetectsEachTruncatedIncrement`.
