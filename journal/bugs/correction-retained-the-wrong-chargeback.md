# A correction retained the wrong part of an earlier chargeback

**Found by** reading [the fix that retains chargebacks](correction-deferral-undid-a-correction.md). The second case showed while I fixed the first.

**How it showed.** Release 57a4dd7e has charged back a mint of 700 that the present rules defer.

1. The wallet held only 500 of it. A later refund of 300 to that account was lowered to 100.
2. It held all 700, and the account later sold faulty ore for 300. The buyer got the refund and the seller kept the price, so the correction minted 300.

**Cause.** The plan retained the smaller of the deferred mint and the net change that was due. That net change includes later refunds and chargebacks, which say nothing of what the earlier release took.

**Fix.** It retains what the earlier plans took beyond the reversals of the transactions before them, up to the deferred mint. Those plans recorded only one net change for each wallet.
Capping by that change alone was rejected: a chargeback of 700 beside a refund of 300 is a change of 400, and 300 of the faulty money would return.

**Broken again.** An independent tester (a model) showed that this counted a later plain mint, and an earlier sale whose units had been in an open exchange, as charged back by the earlier plan. The account kept 300, or 300 were minted.
Now the whole deferred mint is retained if the earlier plans took at least that much before their refunds. Only otherwise are the other chargebacks subtracted. `checkLegacyChargebackOffsetsNoOtherChargeback` has both cases.

**Broken a second time.** The same tester then showed that this charged a player for a craft which the earlier release had deferred too, since a chargeback of something else was as large. For a sale to a vendor that was so from the first fix on,
and it also minted a delivered job's contract again. Only a selected mint is certain to have been charged back, so only that is now retained whole. The money of a craft is retained as far as nothing else explains what was taken.
A sale to a vendor is retained, with its past, only if the earlier plans took all that this needs. Comparing only its price was tried first, and failed where the same wallet also got a refund for the goods.
`checkLegacyChargebackExplainsNoDeferredCraft` fails without this, and `checkLegacyVendorChargebackIsRetained` with the first try.

A plain mint now counts by its own time, for which the trace keeps each one: `checkLegacyVendorChargebackOffsetsNoLaterMint` failed without that.

**Broken a third time, and replaced.** Another independent tester (a model) broke that inference in three ways. A sale to a vendor at a loss proved itself with its own refund, and took 300 from the seller before it. A short wallet disproved a sale that had been reversed.
And a refund that became due later counted as a chargeback of a craft. The wrong guess behind all three attempts was that amounts can show what the earlier release did.
Its rules can, and they are few. It charged back every selected mint. It reversed every sale to a vendor, unless the goods came from a job with a clean start, an exchange without a unit price, a cancelled courier contract or a shared craft. It charged no other money of a craft whose outputs it did not burn.
The trace now marks those four deferrals, and amounts decide only how much of a selected mint a short wallet paid. All eight forms of the two testers' scripts pass, and `checkDeferredVendorSaleAtALossStands` fails without this.

**Limit.** If an earlier plan took only a part of a deferred mint, and left an earlier purchase unrefunded, its record equals that of a plan which took more and paid the refund. The refund then counts as paid, so the account loses up to the faulty money that it had kept:
`TestKnownIssuePartialLegacyChargebackHidesAnUnpaidRefund`. By reading, a chargeback is returned if only the present rules defer its exchange, or if a second `apply` reversed a shared sale to a vendor.

That tester found one more. If a vendor paid exactly the buyer's price, the earlier plan did not change that wallet, so the sale counts as not reversed, and the seller's chargeback is returned: `TestKnownIssueLegacyReversalOfAnEvenVendorSaleIsUndone`.
Taking any account's earlier correction as proof would fix it, but would charge a buyer whose step had failed for goods that are now deferred. It was not built. A retained sale whose wallet was short also still charges the rest of its price.

**Cost.** One more pass over the reversals of a plan, and about 80 bytes for each plain faulty mint of money.

**Tests.** `checkPartialLegacyChargebackLowersNoRefund` and `checkLegacyChargebackOffsetsNoLaterSale` in `TestCorrections` fail without the fix. `checkNettedLegacyChargebackIsRetained` guards against the rejected option.
