# A restored cluster refused mints under a quota for two minutes

**Found by** an independent tester (a model), in the fix of [restore-changed-credential-ids.md](restore-changed-credential-ids.md). No release has it.

**Symptom.** A credential had minted 900 of its quota of 1,000 before the backup. 130 s later the restored cluster refused a mint of 300, and did so for 126 s.

**Cause.** The credential keeps its ID, and the backup has the old nodes' leases under it. Those expire by the shard's elapsed time, which stood still.

**Fix.** A leader that takes over a shard before its first entry submits, for each lease, the command with which its holder would have released it. Every release executes those alike.

| Option | Why not |
|---|---|
| The first entry clears the table | It changes a replicated rule, so it needs a cluster version |
| The restored nodes lease under another key | Nodes of two releases would each get the whole quota |

**Cost.** One command for each lease. A release that is refused as overload, or lost with its leader after the first entry, is not repeated: that share expires after two minutes, as a stopped node's does.
The mints of the old cluster's last minute do not count in the restored one, as in earlier releases.

**Test.** `TestRestoredClusterReleasesTheQuotaSharesOfTheOldNodes`.
