# Draws on one wallet that ended unknown

[shared-accounts.md](../design/shared-accounts.md) records one run of `BenchmarkSharedWalletDraws`, at a load average above 100, in which draws over three shards ended unknown after 30 s. I tried to repeat it by pinning
the benchmark and all its nodes to a few cores, on a guest with a load average of about 40. One run each:

| cores | offered draws/s | result |
|---|---|---|
| 3 | 40,000 | All committed, the slowest after 130 ms |
| 2 | 40,000 | All committed, the slowest after 234 ms |
| 1 | 10,000 | All committed, the slowest after 144 ms |
| 1 | 40,000 | The SDK refused calls with "too many pending calls" |

So it failed only where the cores could not serve the offered rate, which may also explain the first run. Nothing was changed. An attempt on three shards is cancelled after 2 s even if its peers make progress,
so a cluster that needs longer for every attempt would commit none. That was not observed.

## A cause that gives this symptom

A draw on three shards timed out whenever [its wallet's queue was longer than the timeout](busy-account-delays-freeze.md). `TestDrawOfThreeShardsByAnotherCredentialCommitsDuringAFlood` shows that, and passes since
[the queue is bounded](../design/account-queues.md). The original run was never repeated, so it is not known to have had this cause.
