# split retried a dead node

**Found by** an independent tester (a model) of the cluster tools.

**How it showed.** When its node died, `split --to 8` printed "connection refused" without end.

**Cause.** It repeated on one connection.

**Fix.** It chooses a node for each attempt, and fails if none answers.

**Cost.** One connection for each step.

**Test.** `TestSplitContinuesOnAnotherNode`.
