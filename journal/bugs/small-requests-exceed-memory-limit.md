# Small deposits or reads took nodes far above the memory limit

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** Deposits to offline accounts with large items, or reads of their wallets, took every node to 3 to 7 times `--memory-limit`.

**Cause.** Any use of an account decoded its whole row, with up to 256 items. A deposit kept that resident until a checkpoint had ended, whose batch held it again, and a logged read until its decision.
Above the limit a leader held back only bulk calls. A follower with a backlog got no checkpoint before its end.

**Fix.** [Cold memory](../design/cold-memory.md) has the design, the options, the figures and the costs. A large page of items stays in the store unless it changes. What does change requests early checkpoints,
and leaders defer its source. With a limit of 256 MiB, the tester's script peaked at 1,399 MiB before and 288 MiB after, and at 282 MiB with reads.

**The first version had a worse bug** (8ad3dc4f, fixed in 2e323e58, in no release). It evicted before each evaluation. But a transaction that passes a read suspends the read's holds for its evaluation, so a replica
above its limit could lose one and diverge. One of 300 simulated seeds showed that, in a build with tiny thresholds. Two earlier runs had not. Accounts are now evicted only between inputs.

**Tests.** `TestSmallRequestsForLargeAccountsStayWithinTheMemoryLimit`, `TestDepositsAndReadsPinNoLargePage`, `TestChangesOfOfflineAccountsRequestEarlyCheckpoints`, `TestColdPressureSlowsOnlyItsSource`,
`TestFullPressureHoldsPacketsAndPlayersUntilTheCheckpointEnds`, `TestWideCallsStartWithinTheirWindow`, `TestBurstOfNarrowActionsOnLargeAccountsStaysNearTheMemoryLimit`, `TestFollowerWithABacklogSavesItsOwnCheckpoints` and `TestPassedReadKeepsItsHoldsAboveTheMemoryLimit`. Each fails without its part of the fix.
