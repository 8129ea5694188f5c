# A correction burned a job's outputs and returned no input

**Found by** an independent tester (a model).

**How it showed.** The selection had a job's start and its delivery. With only `job_delivery` in `--craft-kind`, as the deferral advised, the outputs were burned, and the player lost 500 clean ore and the fee.

**Cause.** The contract item of a job counted as a free mint, like that of an offer, in the trace and in the check. The delivery was then a craft whose only input was that item.

**Fix.** Only an offer's contract item is free. That of a job is deferred like any mint with a cost, and the outputs with it, until `job_start` is a craft kind too.

**Cost.** An operator who follows the deferrals may need one more plan.

**Test.** `checkSelectedJobKeepsItsInputs` in `TestCorrections`, which fails without the fix.
