# A continuous backup joined two logs

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** All nodes were started from an earlier copy. The follower went on without a message, and the restore had 3,000 discarded mints and about 1,000 of the 4,000 later ones.

**Cause.** A chain was identified by the cluster's ID and by log indexes, which the copy reuses. It reuses Raft terms too.

**Fix.** Each increment has the SHA-256 digest of each shard's last entry, which includes its leader's wall time. Every `ReadLog` names it, and the replica refuses if its entry differs. That, or a leader whose log is shorter, is a gap. For a chain of format version 1 the digests are computed from its last increments. Such a chain may have joined two logs already, which it does not record, so the follower takes a new base at once.

**Cost.** The nodes keep, read and hash one more entry for each call.

**Tests.** `TestFollowerStartsAChainAfterTheNodesStartFromACopy`, `TestChainOfFormatVersion1IsContinuedFromItsLastEntries`.
