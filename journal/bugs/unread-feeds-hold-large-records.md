# Feeds hold large records outside every budget

**Found by** an independent tester (a model) of the clients.

**Symptom.** 32 HTTP feeds of one credential and one trade of 20 MB took a node with `--memory-limit 512MiB` from 200 MiB to over 3 GiB, whether or not they were read.

**Cause.** Each feed fetched, decoded and encoded its own copy of the record, and held it until it was sent.

**Fix.** A feed takes one of its credential's four permits before it fetches a transaction above 2 MiB, and releases it after the send. Other credentials never wait for it.
A waiting feed sends empty batches, because the SDK otherwise reconnects after 3 s. It also cancels the holders that have not passed a part of 1 MiB in 10 s.
The oldest holder has 2 minutes, so that slow readers cannot cancel each other indefinitely.

Single runs on three processes:

| Case | Before | After |
|---|---|---|
| 32 unread feeds: peak, slowest unrelated action | 3,338 MiB, 2.5 s | 714 MiB, 0.2 s |
| 32 reading feeds: peak, slowest unrelated action | 3,218 MiB, 1.3 s | 784 MiB, 0.3 s |
| 12 exports beside 8 unread feeds of their credential: peak, duration | 1,115 MiB, 4.1 s | 778 MiB, 28.3 s |

**Cost.** Unread or slow feeds delay the others of their credential, by about 10 s for each three unread ones.

**Still open.**

- A transaction below 2 MiB needs no permit. A trade of 20,000 items without attributes has 280 KB as stored, and 32 unread HTTP feeds of one with 19,500 took the node from 99 to 832 MiB.
- Eight credentials with four feeds each still hold 32 copies.
- gRPC queues a whole message at once. A feed with a raised receive limit and without `accept_record_parts` keeps that encoded copy after it has released its permit.

**Considered, not built.** A threshold below 280 KB would include a mint of 500 items with attributes, so ordinary feeds would wait and be cancelled.
Permits for the whole node would let slow readers stop the feeds of other credentials. Sharing one encoded copy needs a cache for each encoding, and does not bound feeds at different records.

**Test.** `TestFeedsOfOneCredentialHoldFewCopiesOfALargeRecord` and `TestStalledPermitHoldersAreCancelledOnlyForAWaitingFeed`.
`TestKnownIssueEachFeedHoldsACopyOfALargeRecord` shows the case below 2 MiB.

**Later.** [The tree of reservations](../design/reservation-tree.md) replaced this mechanism, and has the current tests and figures.
