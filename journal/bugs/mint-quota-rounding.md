# A mint quota of 2^53 or more was inexact

**Found by** a review (a model).

**Symptom.** On real processes, a credential with a quota of 2^53 minted that amount, and then 1 three more times. In a unit test, two mints whose sum equalled a quota of 2^53 + 6 got code 104 at the second.

**Cause.** The sums were `float64`, which cannot overflow but rounds above 2^53. Smaller quotas were exact.

**Fix.** The sums are `uint64` and saturate. The three further mints then got code 104.

**Cost.** The message of code 104 states 2^64 - 1 for a larger sum.

**Test.** `TestQuotaIsExactForLargeAmounts`.
