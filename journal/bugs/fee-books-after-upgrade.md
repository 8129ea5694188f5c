# `list_orders` omitted the first fee of an earlier release's schedule

It was a known issue, left by [the fix for new schedules](fee-recipients-payable.md).

**Cause.** Such a schedule has no entry in its recipient's order index, and only the first settlement of a fee added one.

**Fix.** A shard with state of an earlier entry version asks [all shards at once](fee-books-of-many-shards.md) for the books that pay fees to its accounts, and indexes them. The answer includes a replaced
schedule's recipient that still has a payable. The slots that have answered are replicated state, so the requests survive restarts and splits. Until the last answer, the shard refuses `list_orders` with code 200.
A book refuses an earlier release's undecided `SetBookFees` with code 200, so that its retry has the recipient's leg. A settlement no longer indexes a book.

| Rejected | Why |
|---|---|
| The book's shard announces its recipients, and nothing waits | A read before the announcement arrives still omits the fee |
| A book matches nothing until its recipient is indexed | It stops trades, and misses a fee that was payable at the upgrade |

**Cost.** After an upgrade, `list_orders` of every account needs each shard to have answered once, also in a cluster without fee recipients. No other request waits. A shard's state has two more fields,
and there are two more messages.

An undecided settlement [could hide a recipient](fee-behind-an-undecided-settlement.md) from the first form of that answer.

**Tests.** `TestFirstFeeOfAnEarlierScheduleIsListed`, `TestFeeThatWasPayableAtTheUpgradeIsNeverOmitted`, `TestFeeBooksAreIndexedAcrossASplit`, `TestDeltasReproduceTheIndexingOfFeeBooks` and
`TestFeeScheduleThatWasUndecidedAtTheUpgradeIsRetried`.
