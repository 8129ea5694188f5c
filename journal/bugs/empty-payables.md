# Payables of 0 stopped settlement

An independent tester (a model) of the market found it. With a sale fee, a partial fill at the price 1 pays its maker nothing. After 256 such makers on one shard,
no payable from the books' shard reached any account of it again, also after a restart.

**Cause.** The fill queued an empty payable. It took a leg of each settlement but made no operation, and only an operation takes a payable out of its queue.

**Fix.** From entry version 4, an empty payable makes an `OperationSettle` of 0. That also drains those that are stored, so a stalled cluster recovers at
the upgrade. Not queueing them would have been a second rule for no further gain. Such a settlement has no effect and no record.

**Cost.** One settlement for each empty payable, and a rule of entry version 4.

**Test.** `TestFillsWithoutProceedsDoNotStopSettlement`, with fills of version 3 in a checkpoint and with new ones.
