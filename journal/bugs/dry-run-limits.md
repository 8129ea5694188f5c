# A dry run accepted compensations that the command refused

**Found by** an independent tester (a model) of the clients.

**How it showed.** `compensate --dry-run` succeeded for a ticket of 5,000 bytes, 1,001 items or an overflow.

**Cause.** It checked only the ticket's earlier use. The other checks ran on the nodes, which a dry run's action never reaches.

**Fix.** `compensate` and `confiscate` first run the ledger's compiler on the action, so an action beyond a limit no longer binds its ticket either.
The dry run of a new compensation also compares its mints with the current balances.

**Cost.** One read in a dry run.

**Test.** `TestDryRunFailsForExceededLimitsAndOverflows`.
