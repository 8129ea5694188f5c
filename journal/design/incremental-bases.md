# Incremental bases

## Problem

Each base of a continuous backup copied every file. Without a redundant archive the history grows by 0.7 TB a day at 60,000 actions/s, so by extrapolation a base outlasted its interval of 6 hours on day 2. That long interval
also made a restore replay for about an hour. The retention and the scrub read whole bases, so they grew with the age too.

## Design

A base is still a manifest of all files, so a restore needs no chain of bases. Each file is a list of *parts*, objects of at most 16 MiB named `OWNER.SHA256` after the base that wrote them. A base refers only to its own parts and to its parent's.

| Question | Chosen | Not built, and why |
|---|---|---|
| How a node knows that a file is unchanged | It lists a *fingerprint* of each immutable file, and the command says which to omit. That of a sealed segment is its size and last 16 KiB, so it holds on every replica. That of a table or run adds the node, the name and the modification time. | Hashing every file reads all history for each base. A cache of digests is lost at a restart. Name and size alone collide between replicas, and the end of a table, its index, is equal if only values differ. |
| The open segment, and files of another replica | They are transferred, and the command compares their content with the parent's parts. | Prefixes with fingerprints need a hash state, and trust bytes beyond the checkpoint. |
| Names | The owner and the digest | The digest alone: a paused command's deletion could hit a part that its successor has written again. |
| Small files | One object each | Packs keep dead bytes until their last file expires, and need a compaction. |
| Which parts are garbage | Those whose owner has no record, and which no manifest of a base *without a recorded parent* lists. That is usually one manifest. If it is unreadable, the record's range of owners stays. | Reference counts, or lists of released parts, in a catalog that is rewritten every 30 s: 1,000 bases a week times some hundred parts. Reading all manifests every 10 minutes. |
| Redundancy | One copy. After a damage the next base reads its parent whole and writes the bad parts again, and earlier bases find those by their digest. | Two families that alternate share no object, as the full copies did. They double the space and the upload, and make the second base a full one. |
| Archived history | A sealed segment that the node has stored or found in a *redundant* archive is a reference to that object. It is never inherited from the parent, so it ends when the flag is removed. | Referring to any archive would make a backup depend on a store that nobody declared safe. |

**Two writers.** A command that deletes may have removed a base from its own catalog that its successor still has, and takes as a parent. The deletion therefore verifies its epoch twice, the second time between the manifests and the
parts. The successor reads the parent's manifest after it has stored its epoch. One of them sees the other. A restore's hold works in the same way.

**Verification is by part.** A command remembers when it has read each part. The scrub of a base reads only the due ones, at most 1 GiB at a time and the most overdue first. The retention reads the oldest kept base only where it differs from
the removed ones: a damage in a part that they all share is not made worse by their removal. In a simulation of 90 bases the oldest part is read at most 10 times.

**A growing file** gets a part from each base. A block of 16 MiB is written again as one part above 16 parts, or above 4 when it is full. Otherwise a slow cluster's manifest would gain 1,700 parts a day with 12 shards.

## Figures

`bench peak --scale 0.25 --stored-scale 0.25 --rate 15000` for 10 minutes, on three nodes with 4 shards and no archive, with `--base-interval 60s` to a directory. The machine had a load average of 50 to 100. In MB:

| Minute | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| All files, which a full base wrote | 292 | 629 | 945 | 938 | 1,131 | 1,493 | 1,405 | 1,640 | 2,013 | 1,876 | 2,070 |
| Written: segments | 145 | 116 | 110 | 103 | 114 | 103 | 112 | 111 | 107 | 113 | 105 |
| Written: runs | 5 | 21 | 48 | 42 | 31 | 30 | 49 | 39 | 29 | 30 | 46 |
| Written: tables | 143 | 200 | 183 | 273 | 237 | 236 | 316 | 294 | 244 | 347 | 290 |

The history's share is level. The tables are the larger share at this short interval, since each checkpoint writes every online account again, and they rise with the rows, which grew from 143 to about 600 MB. They are bounded by the rows
whatever the interval. The manifest was 76 kB at the end.

With segments of 8 KiB, an idle cluster of 6,900 files and 103 MB had a first base of 9.9 s while each shard wrote one part at a time, and of 3.3 s with 16 writes in flight. Each later base took 0.6 s and wrote 27 kB of parts.

The default interval is 10 minutes, from [the restore's time](deferred-history.md#figures). At the game's load that is, computed, 5.5 GB of history and some GB of tables, so a base runs for about a third of the time at 64 MiB/s.
A running base cost about 1 ms of p99 in [an earlier measurement](continuous-backup.md); the machine was too busy to repeat that.

## What went wrong

- The first version raised the format of the catalog and the increments, so that an old binary, which would delete shared parts with their owner, refused the location. But then it also refused a restore to before
  `finalize-upgrade`, which is the only way back. The rolling upgrade's test did not notice, since its backup runs the old binary throughout. Now only a base's manifest has format 4, and a part's name has a prefix that the old binary ignores.
- Each of four concurrent shards had a quarter of `--rate-limit`. That was harmless for equal full copies, and quadrupled the time of a base in which one shard has most changes.
- A command that started during an outage of 2 s exited, as for a wrong location. A proxy that fails a real bucket found it.
- The package grew by about 1,000 lines. The writer of full copies stays as long as a cluster can be rolled back to version 5, and its reader for ever.

## Open

A new leader has other tables and runs, so its first base writes them all. Without a redundant archive the runs are a fifth of the history, which makes that base, and one after a large merge of runs, grow with the age.
Taking each base from the same replica would avoid the first, but the cut needs the leaders.
