# The SDK's feed kept its grown timeout

**Found by** an independent tester (a model) of the clients. That tester's script passes after 75 s of steady progress, and still fails after its default of 10 s.

**How it showed.** After 10 failed attempts and 100 s of progress, a feed waited 60 s for a silent stream instead of 3 s.

**Cause.** The timeout was computed once for each stream.

**Fix.** It returns to 3 s once the feed has advanced for a whole grown timeout with no batch slower than 1.5 s.
A reset at the first advance would make each of a series of [slow records](feed-retries-without-progress.md) repeat all the retries.

**Cost.** A slow record after such a period needs those retries again.

**Test.** `TestFeedTimeoutIsResetOnlyAfterSteadyProgress`.
