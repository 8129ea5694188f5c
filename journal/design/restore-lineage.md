# Identifiers and feed positions after a restore

**Problem.** Back up, mint, export, restore, mint, `export --resume`: the export succeeded, and one transaction ID and one item ID had two meanings.
A restored shard continued its counters from the backup, and the feed accepted any position.

## Identifiers

The options were compared by reasoning; only the last was built.

| Option | Result |
|---|---|
| Add a constant to each counter | Two restores of one backup get the same values. |
| Count restores in the backup's directory | Backups are copied and mounted read-only, and restoring an older backup after a newer one repeats a count. |
| A random range | 48 bits hold only 256 ranges of a useful size, and epochs and incarnations must rise. |
| **A floor that grows with time** | Chosen. Time is all that two restores share. |

The floor is 2^18 for each second since 2025: a higher rate shortens the 34 years that 48 bits last, and a lower one comes near what a shard can
commit. It takes the time of the shard's first log entry, not that of `meridian restore`, whose cluster may start much later. If that time gives no higher floor
than the backup's own, the floor rises by at least 2^38. The commit path gains one `max` for each new item and epoch.

Raising only the next incarnation was not enough: a fence treats everything between `revoked` and `opened` as live, which would include the
old cluster's later incarnations. The first session of a location therefore revokes all up to the floor.

The floor and the cuts are in the checkpoint's manifest, so they travel with snapshots, splits and backups. The entry that sets them is never replaced by a delta.

## Positions

The histories are equal up to the lowest closed timestamp in the backup. Three things complicate that:

- An idle shard's clock stands still, which put the cut before transactions that the backup has. Prepare now advances each clock. For a backup of
  the first release, a shard without pending transactions counts as closed up to the backup's `complete_time`, at most the highest clock. That can be
  too high by an entry in flight or a clock offset; the alternative refused valid positions in every backup with an idle shard.
  That alternative [has since been chosen](../bugs/cut-of-first-release-backup.md).
- Under load the backup has records after the cut, between which the old cluster had others. Timestamp and ID cannot tell which cluster a consumer read them from, so
  the restored feed marks them with `restore_id`, and an export's last line keeps it.
- A sealed old cluster goes on serving feeds, so its positions pass the restored cluster's start. A batch's position carries the restore's ID in its
  transaction ID, and a record's position is looked up. A first design refused 2^64 - 1 as the old cluster's mark, but programs, the checker among them, build such positions from a time.

**Checks.** On 6646bba all four tests of `backup/lineage_test.go` fail: item IDs, epochs and incarnations repeat, and no position is refused.
With a backup and two exports by the 6646bba binary, the export from after the backup but before the next transaction resumes, and the later one is refused.
