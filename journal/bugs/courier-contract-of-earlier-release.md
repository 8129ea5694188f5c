# The largest courier contracts of a3c38c8 could not be accepted

**Found by** an independent tester (a model) of the clients, as a lead from reading the code.

**How it showed.** The ledger refused the acceptance of an open contract with the most goods that the SDK of a3c38c8 could accept: 997 with a collateral, or 998 without.

**Cause.** [An earlier fix](contract-step-limits.md) added a move of the package to the acceptance, which made 1,001 operations. Only new offers reserve that operation.

**Fix.** The acceptance omits the move if it would exceed the limit, and is then that of a3c38c8.

**Cost.** None. Such a contract whose goods are also 7 deep can only be cancelled, as in a3c38c8.

**Test.** `TestLargestCourierContractsOfEarlierReleasesCanBeAccepted`.
