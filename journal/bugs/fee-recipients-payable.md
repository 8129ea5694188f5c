# `list_orders` omitted a fee recipient's payable

**Found by** a model that listed the release's promises.

**How it showed.** A book read showed a fee as payable before and after a `list_orders` of the recipient that lacked it.

**Cause.** `list_orders` finds books through the account's order index, on the account's shard. A fee becomes payable on the book's shard alone.

**Fix.** `SetBookFees` has a leg on the recipient, and adds a permanent entry for the book to its index. Only `list_orders` reads that entry, so reads of the index and the history are as before.
The schedules of earlier releases are [indexed after the upgrade](fee-books-after-upgrade.md).

| Rejected | Why |
|---|---|
| Write the index in each trade | Every trade of the book would wait for the recipient's shard |
| Ask every shard in `list_orders` | One lost shard would fail it for all accounts |

**Cost.** `SetBookFees` needs the recipient's shard. A recipient's `list_orders` reads every book that ever paid it, and fails while one of their shards is down.

**Tests.** `TestListOrdersHasAFeeRecipientsPayable`, `TestFeeScheduleIndexesItsBookInTheRecipient` and `TestIndexOfRecipientWaitsForFeeScheduleThatItsBookHasCommitted`.
