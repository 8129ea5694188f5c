# Audits waited for the whole backlog of another credential

**Found by** an independent tester (a model) of the clients.

**Symptom.** Behind 60 concurrent calls of a reader on a small ledger, an operator's `Audit` took 0.32 s and its `GetSupplyChanges` 0.69 s.

**Cause.** Each of the two methods had one FIFO lock on each node.

**Fix.** `fairLock` admits one call of each credential to that lock.

**Cost.** One more semaphore for each credential with a call in progress.

**Test.** `TestCallWaitsForOneCallOfAnotherCredential` fails if all credentials share one queue. On real processes the two calls now took 0.01 s and 0.02 s.
