# Wider flags reversed the past of bartered units without the barter

**Found by** the developer (a model), with seed 1004307 of `TestCorrectionOfRandomHistories`, in the first version of [the redesign](../design/correction-rules.md).

**How it showed.** A narrow plan burned 126 units that a player had looted. With wider flags, those had left the stack earlier, and the burned ones had come from a barter. Their earlier buyer was refunded, and the player lost what it had given in the barter.

**Cause.** Units that were burned already were reversed through every origin, also a deferred one.

**Fix.** A burned unit whose origin is deferred is restored to the account that lost it, and nothing in its past is reversed. Letting the narrow selection's units leave last would not cover a craft whose other input is found later. Refusing the wider flags would leave the incident uncorrected for good.

This applies [only to wider flags](correction-deferral-undid-a-correction.md).

**Cost.** The restored units are minted again and not traced. The plan lists them among its deferrals.

**Test.** `checkBurnOfBarteredUnitsIsUndone` in `TestCorrections` fails without the fix.
