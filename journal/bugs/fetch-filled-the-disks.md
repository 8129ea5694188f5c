# The fetch of old history filled every disk of a restored cluster

**Found by** an independent tester (a model).

**Symptom.** A cluster of 16 shards used 145 MiB on each node. Restored to disks of 480 MiB, it committed for some seconds, and then all disks were full.

**Cause.** The shards of a split share their earlier segments by hard links, but each restored shard got its own placeholder. The fetch checked no free space.

**Fix.** A copy links to the node's earlier file with the same digest, and checks that digest through the new link. The fetch pauses below 256 MiB of free space, twice the node's reserve.
Linking after the fetch was rejected: it would race with a replica that deletes or renames the file.

**Cost.** Files that a restore downloads are still copied for each shard, and so are deferred ones if the node restarts between two copies.

**Tests.** `TestReplicasShareEqualFiles`, `TestFetchLeavesTheReserveOfTheDisk`.
