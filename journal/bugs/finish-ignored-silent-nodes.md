# A rotation's finish succeeded while nodes were cut off

An independent tester (a model) of upgrades, restarts and rotation cut off three of six nodes just before `authority rotate --finish`. It succeeded, and an old token then committed 47 mints through those nodes.

**Cause.** The leader takes a step on reports that may be 2 s old, and the command then waited only for the nodes that answered. The check for connections with an old token also took silence for none.

**Fix.** The node that serves the command polls every node before each step and after the last, and fails with the IDs of those that have not stored the step. The check for old connections uses that same poll.

Logging the trusted generation in every shard, as a revocation is, would let the command succeed without a node. It needs a new entry version, and the silent node would still hold and serve the old keys.

**Cost.** One more poll of all nodes for each step. A node that fails between the last poll but one and the step leaves the finish taken but unconfirmed, until the node is back or removed.

**Tests.** `TestFinishClaimsOnlyWhatItHasDone`. `TestKeyRotationKeepsEveryPromise` runs the checker across a rotation; it passes without this fix too.
