# An undecided settlement hid a fee from `list_orders` after an upgrade

**Found by** a model that read [the indexing of fee books](fee-books-after-upgrade.md). A test of three shards reproduced it. It was not run on real processes.

**How it showed.** A settlement of an account's last order in a book is built. The account then earns a fee under an earlier release's schedule, and the schedule is replaced. The upgrade's indexing runs before
the settlement is decided. From its commit to the next settlement, the account's index had no entry for the book, so `list_orders` omitted the payable. No money was lost.

**Cause.** The book reported a former recipient only if it had no order or marker, since those have index entries. It ignored that an undecided settlement removes them without paying the fee.

**Fix.** It also reports an account without open orders whose entries an undecided settlement removes, if more money stays payable.
Reporting every account with a payable is simpler, but the entry is permanent, and each such maker's `list_orders` would need that book's shard for good.

**Cost.** A payable does not tell a fee from proceeds, so a maker whose last order fills during such a settlement, at that instant of the upgrade, gets that entry too.

**Test.** `TestFeeIsListedAfterAnEarlierSettlementClosesTheRecipientsLastOrder` fails without the fix.
