# A mint quota counted admissions, not commits

**Found by** an independent tester (a model), and then documented as a limit (K44). `credential.proto` promised a limit on mints, and the manual one on admissions.

**How it showed.** Two mints of 995 under a quota of 1,000 committed 40 s apart, after a link had held the first. An ordinary fault does the same: on five nodes,
a mint that was handed to a shard whose majority was then paused for 20 s committed 20.0 s after its admission, and would have after any longer pause.

**Cause.** A charge counted for a minute from its admission, and nothing bounded the time until the commit.

**Fix.** Two rules keep each commit inside the time for which it is charged.

- A charge counts for a minute from a deadline: that of the call, but at least 5 s away, plus 1 s for the clocks, and never after the end of the node's lease. A commit or a guard's
  rejection moves it to the time of that reply, so a healthy cluster has its whole quota.
- From cluster version 8 the command carries that deadline in the cluster's time, less the second. The deciding shard refuses it from then on with code 200, and stores nothing.

The renewal of a queued move's charge is deleted, because the deadline covers that wait.

| Option | Why not |
|---|---|
| Count until the reply, with no deadline | A call that times out can still commit at any time, so it would have to count for ever. |
| A deadline alone | Every mint would count for 66 s, which takes 9% of each quota. |
| Compare the commit timestamp, or the upper bound of an uncertain time | A timestamp that is ahead, or an uncertain time, would stop all loot. The node stamps its upper bound, and the shard compares its lower one. |
| Charge each mint at the quota's shard | [A second consensus round](../design/cluster-mint-quota.md) for all loot, and the commit could still follow it by any time. |

**Cost.** A mint under a quota has 8 more bytes, one allocation, and takes the quota table's mutex three times instead of once. Others are unchanged. An attempt without a result counts 6 s longer with
the SDK's timeout. A mint that waits for more than the rest of its node's lease, normally 29 to 59 s, is refused and retried.

**What remains.** While the time is uncertain, the deadline is later by that uncertainty. A node that does not know the time sets none. `TestKnownIssueMintCanCommitLateWhileTheTimeIsUncertain` shows the first.

**Tests.** `TestMintCountsAgainstTheQuotaFromItsLatestPossibleCommit`, `TestMintUnderAQuotaHasACommitDeadline`, `TestMintIsRefusedRetryablyFromItsCommitDeadline` and `TestQuotaHoldsForMintsThatCommitLate`.
On the five nodes, the late mint was refused and its retry committed.
