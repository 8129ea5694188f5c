# A deferral undid a completed correction

**Found by** an independent tester (a model).

**How it showed.** After release 57a4dd7e had corrected an incident, a further plan with the same flags minted the faulty money, ore or ship again: for a reward that sets a claim, for shared loot, and for a craft with another ticket's units that a second `apply` had reversed.

**Cause.** What is due is the whole correction minus what was applied. A deferral lowered the first term, so the difference undid the earlier correction. That was built for [wider flags](correction-wider-flags-reversed-barter.md), and applied to any deferral.

**Fix.** Units that a correction with the same selection has burned stay burned, and their past is reversed as if it were not deferred. A refund is lowered by the deferred money that an earlier release has charged back from that wallet.
Corrections now record a rule version, since this release never charges deferred money, and its refunds must not be lowered. The plan has the sum as a reversal with the rule `retained`, and lists each case among its deferrals.
Omitting only the restoration would have charged the buyers' refunds back. Dropping every change that opposes an earlier one would have dropped later refunds. Refusing the plan would have left the rest of the incident uncorrected.

**Cost.** The check cannot compare a `retained` reversal with a rule. Barter that an earlier release burned without a refund is listed, and no longer restored. Any wider flags still restore all that is deferred, also what the narrower ones deferred.
The metadata has 10 more bytes. The first form of this fix [retained too much or too little money](correction-retained-the-wrong-chargeback.md).

**Test.** `checkLegacyChargebackIsRetained`, `checkLegacyBurnIsRetained` and `checkLegacySharedCraftIsRetained` in `TestCorrections`, which fail without the fix.
