# A backup lacked the child of a split that the topology group had not recorded

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** The topology group lost its majority between the planning of a split and its record. Both halves went on committing, but the restore of a continuous backup had
0 of 87 later mints of each. With a leader on every shard, a one-shot backup failed with `the cuts of shards [3] are too far behind those of their peers`.

**Cause.** A shard executes a planned split from its cached topology, and the routers serve the child. The status listed only recorded shards, and backups and seals take their shards from it.
So no increment had the child's log, and in the replay the parent's first packet from the child blocked all its later entries.

**Fix.** The status applies the split to its copy of the topology on the controller's own condition: a node reports a replica of the child. It keeps the topology's version, and is not settled.
Since two statuses of one version can now differ, a backup takes the longest list of shards. A request to split either half is retryable until the split is recorded.

In the same case the restore then had 84 of 84 mints of each half. A one-shot backup, and a continuous one whose first base was taken in that state, restored every balance and passed the audit.

**Cost.** The status shows the child's first election. A new `meridian split --shard` in that state asks for a further split, as it does once the split is recorded.
Nodes of a3c38c8 or earlier still omit the child, whichever command asks them.

**Tests.** `TestStatusListsTheChildOfAnUnrecordedSplit`, `TestViewHasAChildThatOnlyOneStatusLists`.
