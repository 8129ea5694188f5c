# A correction ignored the costs of other accounts, and claims

**Found by** an independent tester (a model), in the first version of [the redesign](../design/correction-rules.md).

**How it showed.** With exit status 0 and no deferral, a correction burned a module for which a corporation had paid, charged a vendor's payment back without restoring the ship that another account had sold,
took a ship that was exchanged for a claim as a gift, and burned a ship whose upgrade a corporation had paid for or had left scrap.

**Cause.** The rules asked whether particular accounts had particular costs, so any other effect passed. The check did not examine the costs of a mint at all.

**Fix.** Every effect of every account becomes a term, with an unknown effect type as one that no rule allows. The rules for mints, gifts, sales, crafts and upgrades are allow-lists over all terms.
The check refuses the same cases from each account's net changes. It sees an upgrade only of a stack that is faulty by its own mint and has absorbed no other, since it does not trace.

**Cost.** More is deferred, because the history cannot tell these from a trade: a faulty mint in a kill that burns the victim's ship, faulty loot beside a taxed clean bounty, a gift from several senders, and a faulty tool whose attributes a craft has changed.

**Test.** `checkMintsWithACostAreDeferred`, `checkIndirectTradesAreDeferred` and `checkUpgradesWithACostAreDeferred` in `TestCorrections`, and the profiles `third-account-payment`, `indirect-trade` and `upgrade` of `TestCorrectionOfRandomHistories`, fail without the fix.
`checkGiftsAndMintedSalesAreReversed` has what must still be reversed.
