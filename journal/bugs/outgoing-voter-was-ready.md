# A node was ready while its outgoing voter lacked most of its log

An independent tester (a model) of upgrades, restarts and rotation restarted a node during a drain whose target was down. `/healthz` succeeded after 0.3 s, when the voter lacked 100 MB and the shard tolerated no failure.

**Cause.** Readiness checked the groups whose placement had the node. That is the target of a move, and the node leaves it first.

**Fix.** It checks every group that has the node in its placement or among its recorded members.

**Cost.** A node that has lost a replica while it was down is ready only once the topology records that, which takes a report of the shard's leader and a leader of the topology group.

**Test.** `TestRestartedNodeIsNotReadyBeforeItsOutgoingVoterHasCaughtUp`.
