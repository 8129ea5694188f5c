# A busy consumer's feed kept its grown timeout

**Found by** an independent tester (a model) of [the reset of that timeout](feed-kept-grown-timeout.md).

**Symptom.** 90 s after an outage, a consumer that spent 60 ms on each batch waited 15 s for a paused node, instead of 3 s.

**Cause.** Only the waits for batches counted as steady progress, and buffered batches need none.

**Fix.** The consumer's time counts too. **Cost.** None beyond that of the reset.

**Test.** `TestFeedTimeoutIsResetForABusyConsumer`.
