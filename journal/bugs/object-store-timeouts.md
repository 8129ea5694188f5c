# A stalled listing outlasted an outage, and a slow link failed every restore

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After the store had stalled for 8 s, `backup --follow` stored nothing for another minute, and the restore had 0 of the 431 mints since. On a link of 11 MiB/s, a backup of 16 shards completed, and every restore of it timed out. By reading, `restore` answered a brief 503 with the advice to take an earlier `--until`, which drops intact actions.

**Cause.** A listing had 10 minutes for all its pages. A transfer had a fixed time for its size, however many shared the link, and the restore repeated no read. Its advice did not tell a failed read from a damaged object.

**Fix.** Every call to a bucket times out on a lack of progress: 5 s, and 1 s for each MiB of its content. A restore repeats a failed read for 30 s, and recommends an earlier time only for a missing or damaged object.

**Cost.** A transfer that keeps making progress has no time limit, also in the history's archive.

**Tests.** `TestStalledListingTimesOut`, `TestSlowReadDoesNotTimeOut`, `TestFailedReadIsRepeatedAndRecommendsNoEarlierTime`.
