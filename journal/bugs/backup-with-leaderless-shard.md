# One shard without a leader stopped the backup of all

**Found by** the final check of an earlier release; an independent tester (a model) of the backup tools confirmed it.

**Symptom.** After one of two shards had lost its majority, the restore had 0 of the 150 mints that the other acknowledged.

**Cause.** An increment needed the positions of all leaders, because only those prove that its cut can be completed.

**Fix.** The follower stores increments without a cut, with the entries of the healthy shards and those that the remaining replicas know to be committed. It looks for leaders in the background. Beyond the last cut, the restore applies an entry only once its packets' senders have queued its messages and received what it acknowledges. Every step is then consistent, and the result is the latest consistent cut. `restore` prints the time of each shard.

With 8 callers that sent cross-shard mints, and two replicas killed, the restore had all 51 later mints of the healthy shard and passed the audit: one run with the leader among the killed, one without.

A healthy shard that has logged a message from an entry that only the lost replicas knew to be committed still ends there. Its later entries were executed on that message, and a replay cannot leave it out. A survivor's uncommitted entries are not used, since nothing proves that they are the leader's.

**Cost.** The restore keeps about 512 MiB of entries that wait for another, and [reads later ones again](restore-dropped-waiting-entries.md) if it needs them.

**Tests.** `TestHealthyShardIsBackedUpWhileAnotherHasNoLeader`, `TestRestoreOmitsTheEntriesThatDependOnAMissingShard`, `TestLongestCommittedLogIsReadWithoutALeader`.
