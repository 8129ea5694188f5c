# The feed accepted a position of an unrelated cluster

**Found by** an independent tester (a model) of the clients, through `export --resume`. [That fix](export-resume-asks-the-cluster.md) did not cover other consumers.

**How it showed.** A consumer with a stored position of one cluster read another without an error, and so missed all its earlier transactions.

**Cause.** All clusters that were never restored had the same identity, 1, in their positions, and did not look up a record's position.

**Fix.** A batch's position has a 32-bit hash of the cluster's ID where it had that 1, in its transaction ID. A backup and the settings of a restored cluster
list the IDs of the earlier clusters, so the hash stays valid after restores. Every cluster looks up a record's position. Without a restore, any transaction at that timestamp
suffices, so a position that a program computed next to a record's stays valid. The lookup returns no bodies, since a large one could exceed its timeout.

**Option not built.** A new field of `Position` would not protect a program that stores only the timestamp and the transaction ID.

**Cost.** One call to each shard when a feed starts from a record. An arbitrary time with a transaction ID other than 0 or 2^64 - 1 is refused.

**Limits.** A time alone, and an earlier release's position at the end of a timestamp, name no cluster, and are judged as before.
A cluster does not know the original's ID if a3c38c8 restored it or an ancestor, or backed up a restored ancestor. It then refuses a batch's position that has the hash,
and the consumer must resume from its last record.

A restored cluster told an unrelated cluster's consumer only to discard its transactions beyond the cut. That error now names both causes.

**Tests.** `TestFeedRefusesPositionsOfAnUnrelatedCluster`, `TestRefusalBeyondTheCutAllowsForAnUnrelatedCluster`. On real processes, positions of batches and records from 6646bba and a3c38c8, with and without a restore by
those releases, stayed valid after the upgrade and two further restores. Those of an unrelated cluster were refused at each of these steps.
