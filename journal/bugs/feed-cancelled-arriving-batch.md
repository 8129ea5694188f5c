# The feed cancelled a batch that was still arriving

**Found by** an independent tester (a model).

**Symptom.** With a record just under 4 MiB and links of a steady 1 Mbit/s, `export` cancelled the download 12 times, and gave up after 142 s.

**Cause.** The SDK's timeout saw only whole messages. It doubled too slowly to reach the 31 s that this one needed within the two minutes of retries, and never exceeded a minute.

**Fix.** The timeout starts again if the connection has received 8 KiB for each of its seconds. Any byte would not do: the advice of each second shares the connection, and would hide a stalled feed.

**Cost.** A stall within a large batch is noticed after up to two timeouts instead of one. A feed stays on a link of 8 KiB/s or more, even if another node's is faster.

**Tests.** `TestFeedWaitsForABatchThatArrivesSlowly` fails without the fix. `TestFeedTimesOutWithinAStalledBatch` and `TestAdviceDoesNotPostponeTheFeedTimeout` show that the timeout still applies.
