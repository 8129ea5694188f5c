# The checker accepted code 431 for an operator

**Found by** a review (by a model) of 57a4dd7e. The product was not wrong.

**Cause.** An operator may move what the catalog binds. The checker took the operator from the transaction's record, which a rejection lacks, so it found the rule broken and the rejection right.

**Fix.** For that code it reads the role of every recorded attempt.

**Test.** `TestBoundCurrencyIsNoReasonToRejectAnOperator` relabels a service's rejected payment as an operator's.
