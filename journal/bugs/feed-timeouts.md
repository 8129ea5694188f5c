# The feed repeated calls that could not succeed, and waited without end

**Found by** independent testers (models), by reading the code.

**Causes.** Each call of the feed had 2 s, and each of a tally 5 s, so a large record never passed a slow link or archive. A record was read one page of 2 KiB at a time, also from the
archive. And a shard whose closed timestamp stood still answered every call, so the feed sent empty batches for ever.

**Fix.** A call that timed out gets twice the time, within the 30 s of retries. The call for a large record has 8 s more for each megabyte. A scan returns what it has after a quarter
of its time. The rest of a record is read 1 MiB at a time. A feed that has not advanced for 30 s, although a shard's clock is higher, ends with code 200.

**Cost.** The feed sends no batch while it fetches a large record.

**Tests.** `TestFeedPassesASlowLink`, `TestFeedThatCannotAdvanceEndsWithAnError`.
