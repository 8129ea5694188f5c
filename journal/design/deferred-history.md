# A restore serves before it has the old history

## Problem

A restore moved every history file four times: the download, the verification and the digests of the replayed backup, and each replica's copy. That took about 3.6 s for each GB on one machine, so a day of history at
60,000 actions/s would add 40 minutes, whatever the interval of the bases. A fresh action needs none of those files.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Need a redundant archive, and leave out what it has | The default has none |
| Lay the backup out as an archive, and restore the segments as dropped | The indexes, a fifth of the history, have no such form. The state would have to declare a redundancy that nobody declared, and the restored cluster's own backups would depend on the old location |
| Fetch a whole file at its first use | Opening a shard reads the summary of every run, and a run has tens of GB |
| A stub file with another name | Every listing, link, rename and removal needs a translation, and each link needs its own fetch |
| **A sparse file with the same name, which a `vfs.FS` reads from the backup** | |

## Design

A placeholder has a trailer after its content, with the location, the objects and the digest. The fetch fills the hole in place, syncs, compares the digest and truncates the trailer. Hard links, so splits, merges and exports, and open
descriptors need no code. Snapshots and backups read through the file system, so nothing that leaves a node depends on the old location.

- A placeholder has an odd size, and a segment never has. Otherwise a record's metadata at the end of a segment could pose as a trailer.
- The placeholder of a run has its last 128 KiB, with the summary, so a node restarts while the location is down. The fetch writes no block that a placeholder needs.
- A failed read is `diskio.ErrSourceUnavailable`, which is transient: it fails a query, a merge or a snapshot. An `Open` and a duplicate check on the apply queue repeat it. It must not look like a missing file, or all replicas would count as damaged.
- The old cluster's `backup --follow` may still run, and expire the base within minutes. The restore writes a hold with the parts that it defers. A hold that stopped all deletions was rejected: one drill would fill the location.

The cost is that the nodes need access to the location, which is why 512 MiB of each shard are downloaded anyway: a small cluster restores as before. A damaged old object is now found after the start instead of before it.

## Figures

Three nodes, the restore and a directory shared one disk and 20 cores of a machine with a load average of 50 to 100. Each is one run.

| Backup | Command, s | Its CPU, s | Serving after, s |
|---|---|---|---|
| 2.0 GiB in 4 shards, under a minute of log, all downloaded | 7.3 | 15.8 | 12.7 |
| The same with `--download-history 64MiB`, which defers 1.2 GiB | 4.0 | 9.5 | 8.4, and all was fetched after 10.8 |
| 4.8 million actions of `peak` at 60,000/s in 12 shards, 0.84 GB of log | 20.1, 14.2 | 66, 61 | 23.4, 18.5 |
| 3.5 million at 50,000/s in 4 shards | 10.8 | 39 | 13.2 |
| 9 million at 15,000/s in 4 shards, 1.4 GB of log | 29.5 | 104 | |

The replay does 240,000 to 340,000 actions/s, at 11 to 14 µs of CPU each. In a profile, 81% of that is the followers' own execution, so the replay's code has nothing to gain. It used 3 to 4 cores, with 4 shards because there is one
for each, and with 12 probably because the machine had no more. The interval of the bases is the lever: the longest log is one interval and one transfer, 13 minutes or 47 million actions, which take 140 to 200 s.

The full world has 38 GB of rows. With 6 GB of downloaded and 6 GB of replayed history, that is 180 s at 3.6 s for each GB. So a restore serves after about 6 minutes, **extrapolated** tenfold in the log and 25-fold in the bytes. It assumes
10 Gbit/s to the store, and rows that the replay finds in memory as it did here.

What grows with the age is the number of placeholders, each of which is synced three times. With 6,900 segments of 8 KiB in 4 shards, on 8 busy cores, a cluster served after 13.8 s, and after 11.7 s with everything downloaded:
so small a file gains nothing. Without an archive a day adds 8,600 segments, so at most 17 s.

## What went wrong

- The fetch took one path for each digest, to avoid two writers on one file. After a restore the halves of an earlier split have equal *copies*, so the status reported nothing left while placeholders remained, and a test that then
  deleted the location lost history. It now compares inodes. [backup-deletions.md](backup-deletions.md) says when it reports 0.
- A replica first copied the placeholder's encoding, without the hole, and expanded it afterwards. The fetch could have taken that for a placeholder. That was found by reading, before it happened.
- A node checks at its first start that it can read the location. It gave up after 1 s, so an outage of 2 s ended all three nodes. It now tries for 30 s.
- The first test of `backup verify` joined shards of two clusters, and passed the audit: each shard had minted its own money. It needs a payment across them.
- An independent tester found two faults. The tail of an index was copied into its placeholder unverified, so one flipped bit there damaged all replicas for good, even after the object was repaired. The restore now verifies
  the parts that have the tail, at up to 32 MiB for each index, and takes an earlier base if one is damaged.
- A segment that no index covered yet could be deferred. With the location unavailable, one repeat of its request then stopped the shard, and a restart did not open it. A base now marks those segments, and a restore always downloads them.
  The first fix missed the 256 pages before the index's end, which an open also reads. The second added those segments to `--download-history`, and a test then found fewer deferred than it had asked for. They now count toward it.

## A damage warning outlasted the repair

A read of a placeholder returned the source's bytes unverified, so a damaged object failed a page's checksum, and the replica counted as damaged. Each replica reads the same object, so none could rebuild another, and only a restart cleared the flag.

The history now gives each open placeholder a function that verifies its pages or nodes. Content from the source that fails it counts as a failed read of the source, which queries, exports, merges and lookups already repeat.
The local tail of an index, and a file that has been fetched, do not pass through it, so damage of the disk is still the replica's.

| Option | Why not |
|---|---|
| Ignore damage while a fetch runs | It hides that of the disk |
| Clear the flag when the fetch ends | The same, and until then no replica sends a snapshot |
| Verify the digest of the whole object at each read | A page would cost up to 32 MiB |

`TestDamagedDeferredSegmentIsNoDamageOfAReplica` covers a feed and an export on real processes, and `TestDamageIsThatOfTheBackupOnlyInADeferredFile` the indexes.

