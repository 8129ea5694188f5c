# `--until` refused a stored backlog after the loss of the first shard

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** The first shard's nodes died while `backup --follow` read another shard's backlog. Every entry was stored, but `restore --until` refused the times in that backlog.

**Cause.** A regression of [an earlier fix](backup-missed-a-revocation.md): an increment without a list of credentials has no cuts, and the listing needed the first shard's leader.

**Fix.** The listing tries each node that leads a shard. It still merges the lists of the topology group's nodes.

**Cost.** The timeouts of silent leaders add up in that increment. If every leader is lost before the listing, it still has no cuts, and only a restore without `--until` has its entries.

**Test.** `TestIncrementKeepsItsCutsIfTheFirstLeaderIsLostAfterItsLogWasRead`.
`TestKnownIssueUntilCannotNameATimeAfterTheLastListing` shows the loss of every leader.

**Later.** [The catalog](../design/backup-catalog.md) removed what this entry left open.
