# The checker could not read a history across a restore

**Found by** a review (a model) of the feed's positions.

**How it showed.** With 76,179 recorded actions from before and after a restore, `meridian verify` failed with "beyond the cut" at `GOMAXPROCS=12`, and passed at 2. That was 1 of 2 such runs.

**Cause.** With more than 8 cores it reads slices of time in parallel. A restored cluster refuses a time between its cut and its start as a position. The slices
copied the `restore_id` of an earlier batch to pass that, but since [an earlier fix](position-of-abandoned-restore.md) a batch before the cut has none.

**Fix.** A slice whose position is refused uses `start_timestamp`, which is valid on any cluster. The position comes first because the first release ignores that field.

**Cost.** One refused request for each such slice.

**Test.** `TestSlicesStartBetweenCutAndStartOfRestore`.
