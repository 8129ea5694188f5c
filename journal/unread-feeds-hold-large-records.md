# Feeds hold large records outside every budget (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** 32 unread HTTP feeds and one trade of 20 MB took a node with `--memory-limit 512MiB` from 200 to 3,471 MiB in one run. It had 3,431 MiB after 30 s, and an unrelated action took 1.7 s.
The tester saw a similar peak with feeds that kept reading.

**Cause.** Each feed fetches, decodes and encodes its own copy of the record, and holds it until it is sent. The only bounds are one large transaction for each feed, and 32 feeds for each node.

**Considered, not built.** A semaphore for large records would let a stalled or slow reader stop the feeds of other credentials. Ending the holder's feed could keep a slow reader from ever passing the record.
A semaphore for each credential would still let one stalled feed stop that credential's others. Sharing one encoded copy needs a cache for each encoding, and does not bound feeds at different records.

**Test.** `TestKnownIssueEachFeedHoldsACopyOfALargeRecord`.
