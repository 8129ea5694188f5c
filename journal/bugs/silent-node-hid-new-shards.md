# A hung node hid the shards of a split from the backup

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All shards of a cluster with five replicas split, and a node hung a second later. In 4 of 37 attempts, a loss of the cluster 4.5 s afterwards cost the last 5.7 s instead of about one. The restore printed its true cut.

**Cause.** The command asks each node for its status once. If all answers were from before the election, it waited 5 s for the hung node, and meanwhile kept the view from before the split. The other calls already used the failure detector.

**Fix.** Once a node has answered and all the others that are pending are silent, the command takes the view that it has, and asks again. A silent first node no longer delays the others for a second.
Ending each call at 0.5 s of silence was rejected: the first connection over a slow link would fail the command's start.

**Test.** `TestStatusesWaitForASlowNodeButNotForASilentOne`, in simulated time.
