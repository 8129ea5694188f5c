# A backup of nodes of an earlier release claimed to be verified

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The new `backup` ran against nodes of a3c38c8, one of which had a flipped bit. It and `restore` succeeded, and the restored shard never had a leader.

**Cause.** The command wrote format version 2, which says that the nodes have verified their files, whatever the nodes ran. a3c38c8 also refused that version, so it could not restore its own cluster.

**Fix.** A node names its version in each cut, and the manifest gets the lowest. For version 1 the command verifies the copied files itself. A continuous backup replaces a base of version 1 only once the nodes
can give a later one; otherwise it would take bases without a pause.

**Cost.** A backup of such nodes reads its files once more. The increments of a continuous backup always have version 2, so only the new release restores those.

**Test.** `TestBackupOfNodesOfAnEarlierReleaseIsNotLabelledAsVerifiedByThem`.

**Later.** The command refuses nodes of earlier releases.
