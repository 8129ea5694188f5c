# Unread feeds held gigabytes

**Found by** an independent tester (a model) of stress: 12 unread feeds over imports of 1 MB took a node from 494 to 1,937 MiB.

**Cause.** A feed queued 128 batches, assumed to have 32 KiB each, but a batch has at least one whole transaction. It also held at least one record of each shard.

**Fix.** The queue is bounded by bytes. A scan ends before a record above twice the shard's share of a round and reports its size. The feed fetches that record only when it
has sent everything before it. A feed so holds about 8 MiB and one large transaction.

**Cost.** The shard decompresses a large record twice, and its transfer overlaps no other. The memory of feeds is bounded by their number, not by the response budget.

**Test.** `TestUnreadFeedHoldsFewRecords`: 33 MB were read ahead without the fix.
