# A correction burned 999 of a job's 1,000 outputs, and restored nothing

**Found by** an independent tester (a model).

**How it showed.** The crafter had consumed one output, and got back neither its 10,000 clean units, nor the fee, nor the price of the faulty input.

**Cause.** The undone share of each faulty input was rounded to whole units before it was passed on. A job's contract item is one unit, so 99.9% of it was 0.

**Fix.** Shares stay fractions, and only the money of each sale or craft and each restored input is rounded. One rounding for each account was rejected, because the denominator of a sum over many sales grows without a bound. A clean input of one unit had the same loss, so a craft is deferred if rounding would cost a tenth of a clean input. Rounding up would mint a whole ship for one burned round. It is part of [the redesign](../design/correction-rules.md).

**Cost.** Those crafts are settled by hand.

**Test.** `checkPartOfAJobIsReversed` and `checkPartOfASingleInputIsDeferred` in `TestCorrections` fail without the fix.
