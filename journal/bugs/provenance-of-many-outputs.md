# A provenance linked every input once for each output

**Found by** an independent tester (a model) of the history's queries.

**How it showed.** One transaction burned 16,000 items and minted 900. The provenance of a descendant of all 900 took a node to 1.7 GiB, and 19 s or more.

**Cause.** Each output made its own traces of all inputs, 14 million in all.

**Fix.** A page links the inputs of a transaction once.

**Cost.** None.

**Test.** `TestInputsOfATransactionAreLinkedOnceForAllItsOutputs`.
