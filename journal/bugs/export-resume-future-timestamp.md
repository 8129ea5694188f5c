# A following export waited for a timestamp in the future

**Found by** an independent tester (a model) of the export.

**How it showed.** `export --follow --resume` printed nothing, and did not end, on a file whose last timestamp was an hour ahead.

**Cause.** Both feeds that confirm the last line ran until its timestamp had passed.

**Fix.** The first ends at its first batch, and still waits for an unavailable cluster. The second stops at the present.

**Cost.** An outage of over two minutes that starts between the two ends the command.

**Test.** `TestFollowingResumeRefusesFutureTimestamp`.
