# A continuous backup could prune the location of another cluster

**Found by** an independent tester (a model) of the operator's tools, by reading.

**How it showed.** In a Go test, a write had failed and the location then held another cluster's backup. The command ended with the right error, but first deleted objects of that backup.

**Cause.** The retention that follows a failed write started whatever the location then held. Moving it after the check of the error would not do: that check is also skipped when the state cannot be read.

**Fix.** Each application of the retention first reads the location's state, and deletes nothing if that fails or names another cluster.

**Cost.** Three listings and a few reads before each prune.

**Test.** `TestFollowerDoesNotPruneTheLocationOfAnotherCluster` fails without the fix.
