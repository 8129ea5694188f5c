# A damaged replica released the entries that the only intact one needed

**Found by** the simulator, with `ledger` seed 7310371 at fa16a67.

**How it showed.** One replica had just installed a snapshot and lagged by 48 entries when the other two were damaged and restarted. The shard never had a serving leader again.

**Cause.** The leader had those entries, because it keeps four times the log's limit for a member that gets a snapshot. After its restart it was a follower, applied the plain limit, and released them.

**Fix.** A replica whose machine has failed, or has not opened yet, keeps everything that the slowest member may lack. Its own checkpoint already holds the later segments, so that adds no growth. A full disk still releases them.

**Not fixed.** If the intact replica lagged by more than the limit of 4 GiB before the damage, no log has the entries. Keeping them without a limit would fill the disks during each long outage of one node.

**Cost.** A damaged replica keeps up to 16 GiB of log until it is repaired, instead of 4 GiB.

**Tests.** `TestFailedReplicaKeepsEntriesBeyondTheLogLimitForTheIntactOne` fails without the fix. The seed passes too, but takes another course. `TestKnownIssueOnlyIntactReplicaLagsBeyondEveryLog` shows what remains.
