# An archived index whose catalog was lost could not be rebuilt

**Found by** the developer of [the index repair](../design/index-repair.md), by reading.

**Symptom.** After the last object of an archived run was lost, all queries and repeats that needed its range failed with code 200 for good, although every segment was intact. So did the feed, since the catalog also names the segments' objects.

**Cause.** An object's name is its segment's number and digest. Once the receipts are deleted, only the run's catalog has the digests.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| List the objects with each number, and follow the records that continue across segments | Other shards, the other half of a split and restored clusters have the same numbers. A continuation's length is weak evidence, and a wrong choice would answer from another history for ever |
| The same, checked against the run's summary | The summary has only the extreme keys and the node counts, which a wrong segment in the middle need not change |
| The same, checked against the surviving parts of the run | A run below 8 MiB has one part, and a rule that deletes `*.run` leaves none |
| Keep the receipts, or put the digests in the manifest | A replica's files, or each state, would grow with the age |
| Put the shard in an object's name | Both halves of a split share objects, and the existing ones could not be helped |
| **A second copy of the digests, in an object of its own** | |

## Fix

A job stores `PAGE-ID.catalog` after the run's parts, and only then proposes the run. After each Open a leader reads the copy of each listed run once, and writes it from the run if it is missing or damaged. That covers the runs of earlier releases.
A search of the catalog falls back to the copy, and the rebuild takes the times of the pages from the pages themselves. The copy's checksum is seeded with the run's ID.

Earlier releases never read the object, so it needs no cluster version.

**Cost.** One more write and read for each run, about 38 bytes for each segment, and two reads for each run when a replica first leads after an Open.

**What remains.** If the run's last part and the copy are both lost, the store has lost the only names of that history, as it can lose a segment. `--archive-redundant` declares that it does not, and the queries fail with code 200.

**Tests.** `TestRunsThatAreLostWithTheirCatalogsAreRebuilt`, `TestLeaderWritesMissingAndDamagedCopiesOfCatalogs`, `TestRunIsNotRebuiltFromTheCopyOfAnotherCatalog`, and on three processes `TestClusterRebuildsIndexesWhoseObjectsAreAllLost`.
Two tests that need a run which cannot be rebuilt now delete the copy too.
