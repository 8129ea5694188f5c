# An object that was listed but unreadable stopped the backup and the restore

**Found by** an independent tester (a model) of the operator's tools, on MinIO 2025.01.20 and SeaweedFS 4.18.

**How it showed.** After one byte of the newest base changed on the server's disk, `restore` failed with `unexpected EOF`, although an earlier base was intact.
With a damaged manifest or a lost last increment, `backup --follow` stored nothing more, and exited with status 1 at each start.
After a simulated power loss of SeaweedFS that lost an earlier increment, it took no base and exited with status 0, and none of the 90 later mints could be restored.

**Cause.** Both servers list such an object with its size, and abort the body of each GET. Only `NoSuchKey` counted as a lost object, and every other error, also `EIO`, as an outage.
The periodic check and the retention compared only the listed sizes.

**Fix.**

- An object is unreadable after at least three consecutive failures over 30 s, each followed by a successful read of another object. A listing is no evidence, since a store may keep names and content on different servers.
  A refusal such as 403 does not count, and an aborted transfer is resumed while it makes progress.
- The check reads one byte in each 4 MiB of every needed object. One read after the write would be answered from the page cache, so it is repeated until the object is two minutes older than the newest.
  Reading everything was not built: at 60,000 actions/s, the increments between two bases are 250 GB.
- The retention probes the parts of the two bases that it counts on.

An outage of a part of the store cannot be told from a loss, so each consequence is safe for both. The backup takes a base, and the retention keeps more.
The restore warns and uses an earlier base of the chain, or fails with the object's name.
That missed three cases, which were fixed later: [a takeover by another cluster](takeover-during-partial-outage.md), [a full location](unreadable-base-filled-the-location.md) and [cold storage](refused-part-stopped-retention.md).

**Result.** In the tester's five cases, twice each, the restore has every mint. In one run, a proxy aborted the connection at 10% of its reads from MinIO, and the server was paused for 37 s.
That caused no gap and no further base, and the restore had all 85 mints, as before the fix.

**A first version** no longer deleted `.partial-` files, because a type assertion did not match the wrapped store. `DeleteAbandonedFiles` is now a method of `archive.Store`.

**Cost.** About five small reads for each increment. After a start, one for each 4 MiB or object since the newest base began: a command that is interrupted before those are done, and cannot finish them in 10 s, exits with status 1.
If only the last increment is unavailable for over 30 s, the backup has a gap. A restore from a directory now also repeats a failed read for 30 s.

**Not covered.** If no other manifest or increment can be read, or the listing itself fails, as with `EIO` from `lstat`, the commands report an outage. A running backup then [takes no new base](location-without-a-readable-object.md).
The running backup may miss a changed byte, or content that is lost after the first two minutes, until its next base.

**Tests.** `TestFollowerDetectsEachObjectThatIsLostAfterACheck`, `TestRestoreSkipsABaseWithAnUnreadableManifest`, `TestUnreadableIncrementStopsTheRestoreWithItsName` and
`TestRetentionDoesNotCountABaseWithAnUnreadablePart` fail without the fix. `TestFollowerStartsAndTakesABaseAfterAnUnreadableManifest` runs real processes.
`TestOutageOrRefusalIsNotDamage`, `TestAbortedTransferIsResumed` and `TestUnreadableIncrementDoesNotSelectTheShorterChainOfAFork` cover outages.
