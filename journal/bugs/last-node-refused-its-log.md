# The last node refused its log to the continuous backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The bucket was down while 50 mints were acknowledged and two nodes of three were then lost. The bucket came back, and the survivor and `backup --follow` ran on. The restore had 0 of the mints.

**Cause.** Since [revocation-returned-early.md](revocation-returned-early.md), a node that reaches no other refused `ReadLog`, because it may lack the caller's revocation.

**Fix.** A connection and credential that have called `ReadLog` or `RetainLogs` while the node was current may go on with those two calls. They get only the entries that the node knew to be committed while it was current, which it samples every 100 ms. `credential revoke` returns only once each node has the revocation or is no longer current, so all those entries were committed before it returned. The tester's restore then had all 50 mints.

**What remains.** The node sees the same whether its peers are destroyed or have revoked the caller behind a partition, so no rule serves every valid caller and refuses every revoked one. A new connection is refused. If the command, the node or their connection restarts after the loss, the backlog cannot be fetched until another node runs. `TestKnownIssueLastNodeRefusesItsLogToARestartedBackup` shows it.

**Cost.** A revoked operator who keeps such a connection to a cut-off node can still read that node's log from before the revocation, and set its retention. The node lists no credentials, so the restore has the last list that was stored.

**Tests.** `TestLastNodeServesTheBacklogOfARunningBackup`, `TestLogGrantCoversOnlyTheEntriesCommittedWhileTheNodeWasCurrent`. `TestIsolatedNodeRefusesARevokedOperator` is unchanged.
