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

**Still wrong.** A plan that took a part of a deferred mint, and left an earlier purchase unrefunded, has the record of one that took more and paid the refund, and the refund counted as paid.
An even sale to a vendor left no record in the buyer's account, so the seller's chargeback was returned. A short wallet was charged the rest of a deferred price. A further independent tester (a model) then showed, without any fault,
that the refund of a sale which only 57a4dd7e prices was taken back, and that a vendor's price was minted again behind a courier or an exchange with two kinds of attributes. In a differential test, 6e3d0781 was wrong in 25 of 60 histories.

## Ranges instead of an inference

Each attempt chose one explanation of a net change, and acted on it. The plan now keeps all of them.

1. `legacy_rules.go` has the prices of 57a4dd7e, which depend only on a transaction's record. Which units a plan had is not recorded, so each amount is a range. It is at least that of the units which the plan burned, or which a vendor had bought and its rules cannot have deferred,
   and at most that of all faulty units in the transaction.
2. For each wallet, and each restored type, those ranges are summed apart for what the present rules cover and what they defer.
3. The recorded net change then bounds the deferred part of it, which is retained. A wallet without a covered part is decided exactly, whatever it lacked and whatever an operator lowered.
4. The step has what is due at both ends of the range. The difference is a deferral that names both ends.

If nothing shows that a change was lowered, a shortfall is attributed to the covered part, which stays due like any lowered step. The sum of both releases' chargebacks is then still at most the covered and the deferred ones.

| Option | Result |
|---|---|
| Freeze every wallet that has an earlier correction and a deferral | Not built. It would withhold every later refund, which the documents promise |
| Keep the whole trace of 57a4dd7e, and run it up to each plan | Not built. It is a second trace of 700 lines, and an `apply` does the lesser of its step and of what is due by then, so ranges would remain |
| Take any craft for possibly shared once another ticket exists, and any account without a record for possibly unapplied | Built first. It left an amount undecided in 9 of 45 histories without a short wallet |
| **Only a craft that the other ticket claims, and only an account whose step need not have been empty** | Chosen. 1 of those 45, and 6 of the 15 with short wallets |

That tester's fuzzer then broke one bound, in 1 of 550 histories: the old `apply` traced again, so its change can include a sale that follows its plan. A transaction between the plan and its last correction now counts as possible.
It also showed that a sale to a vendor after that correction added a needless range, and that a burn was restored if 57a4dd7e had made it under narrower flags than its last ones. Both are fixed.
A last tester found that the second fix kept the burn and took its refund back, if the account's wider step had not been applied: the changes of narrower plans now get a range too.
And a rounding of 1 made a step whose parts had cancelled out look unapplied, so that comparison allows 1 for each term.
The covered and the deferred units were also rounded apart, so both halves of a job's contract item became 0, and half of its restored inputs were charged back. Only their sum is rounded now.
The differential test then showed a reseller of burned units whose step had been deleted. It was charged its proceeds, while the refund of its unpriced purchase stayed deferred. That refund now widens its range.

**Cost.** One pass over the origins for each plan that 57a4dd7e has applied with the same flags, and none otherwise. About 60 bytes for each transfer and each selected mint of money.
An undecided amount stays listed after an operator has settled it. Units that were consumed before the earlier plan still count in the upper bounds, so some listed ranges are wider than the history requires.

**Tests.** `TestFurtherPlansOfALegacyTicket`, all of whose cases fail without their fix, except the one that guards the restorations that the old code retained. The cases of `reapply_test.go` are unchanged.
The differential test is outside the project, since it needs the binary of 57a4dd7e. That applies random fair histories, once, twice, with emptied wallets, with edited steps or after further play, and both releases plan again.
In the first three forms, the new step and its range must contain the old release's step, less what a wallet lacked. No player may lose or gain wealth beyond the listed ranges and what the old release left due.
The oracle first failed 8 of 300 histories for a loss that 57a4dd7e itself causes: it takes a vendor's selected payment, and returns no goods. It now allows that, and the deferral says that the money may have been taken.
