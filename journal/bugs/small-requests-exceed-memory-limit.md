# Small deposits or reads take nodes far above the memory limit (open)

**Found by** an independent tester (a model), at 57a4dd7e.

**Symptom.** Deposits to offline accounts with large items, or reads of their wallets, took every node to 3 to 7 times `--memory-limit`.

**Cause.** Any use of an account loads its whole row. A deposit keeps it resident until a checkpoint ends, and a logged read until its decision. Above the limit a leader holds back only bulk calls, and `readBudget` counts only views.

**Fix.** None tried yet. Proposed: count the loaded bytes in the budget of an entry, shrink the interactive share above the limit, and force checkpoint steps on leaders.

**Test.** `TestKnownIssueSmallRequestsLoadAccountsBeyondTheMemoryLimit`: one entry of 64 requests leaves 8.4 MiB resident under a limit of 1 MiB. It runs the state machine alone, so a fix in the proposer needs a test in `shardserver`.
