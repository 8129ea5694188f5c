# Which limits of backups and archives break a promise

These were reported as bugs. A developer (a model) compared each with the brief and the documents' promises, by reading. None was changed.

The brief promises that an acknowledged action survives the loss of a minority of each shard's replicas. A backup matters only beyond that, so no row can break it. The nearest promises are those of [backup.md](../../docs/backup.md):
a restore prints its cut and has every action before it, and the command and its metric report success only for what restores.

| ID | Limit | Why it stays |
|---|---|---|
| K11 | The last node refuses its log to a new connection | No fix is possible. The node sees the same whether its peers are destroyed or have revoked the caller, so serving it would break the promise of revocation. [The record](../bugs/last-node-refused-its-log.md); `TestLimitLastNodeRefusesItsLogToARestartedBackup` |
| K12 | A backup that is behind by 4 GiB or an hour gets a gap | An unbounded log would let a dead backup fill the disks and stop the shard. No action is lost: the command logs the gap and takes a base, which has them all, and the metric stands still until then. Only `--until` cannot name those times, and says so. The logs of moved or merged replicas could survive a restart with a new kind of log record; that was not attempted |
| K13 | One lost part can spoil all bases | The location has then lost data, and any number of copies in it can be lost together. The listing finds that within 30 s, the metric stops, and the next base writes the part again from the cluster. [Two families of bases](incremental-bases.md) would double the space and the upload |
| K14 | A restore ends a shard before an entry that depends on a lost one | No fix is possible. Keeping that entry would restore a credit without its debit, and so duplicate goods. An entry that a survivor has but does not know to be committed may have been replaced. The restore prints each shard's time. [The record](../bugs/backup-with-leaderless-shard.md) |
| K15 | A restored cluster needs the location until it has fetched its old history | The restore says so, writes a hold, and the status warns until it is done. A damaged object gives code 200, never a wrong answer. A full download would have failed on the same object, and started nothing. `--download-history 0` and `backup verify` read it first |
| K16 | A backup during an upgrade from the first three releases may lack a segment | Those releases left no record that tells a lost segment from an archived one, so only a peer that has it can. The segment is in the archive, the backup says that it needs the archive, and `backup verify` reads it there |
| K37 | A time alone is accepted as a feed position by any cluster | It means "from this time", which is true of every cluster. The promise of refusal is for a batch's or a record's position. Those that the first two releases issued have no bits that name a cluster, and refusing them would stop their consumers at the upgrade |
| K37 | A restored cluster's identifiers are new only with right clocks | Two restores of one backup share nothing but the time. Random floors would leave too few bits for ascending counters. A clock that is behind the previous floor still raises each counter by 2^38. An identifier can then repeat only one of a history that the restore has discarded, never one of its own |
| K48 | A restore reissues a credential that was revoked after the cut | A restore is the state at its cut, and must undo an intruder's revocations too. The revoked token never works again: the cluster has new keys, and the new token is in a file that only the operator has. Revocations before the cut are in the shards' logs, so silent nodes cannot hide one. A credential that only they knew is missing, which denies access |
| K65 | A replica may read the archive on its apply queue | From cluster version 5 on, only for a repeat whose records exceed 64 KiB. The leader logs it only after its own read has succeeded, so the outage must begin in between. The shard then waits, which the brief allows; going on without the record would execute the request twice |
| K70 | A location that is too small for `--retain` stays full | Freeing more would delete times that `--retain` promises, or one of the last two bases. The command logs each failure, the metric stops, and its alert pages |
| K80 | A restore decides undecided transactions anew | Those had no decision in the cut, so none was acknowledged before it. Each still commits or aborts whole |
| K80 | `--old-cluster-dead` with a live old cluster gives two economies | No fix is possible: a dead cluster cannot be told from an unreachable one. The default refuses without a seal. The two have different keys, so no client can use both by accident |
