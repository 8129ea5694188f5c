# A node with an old topology never fetched a new one

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Node 1 with a damaged cache, or a node that was down while all that it knew were replaced, kept its old topology for good. It
passed health checks, and a revoked credential minted through it.

**Cause.** A node reported only to the nodes of its own topology. A message with a higher version started no fetch, and the seeds gave only addresses.

**Fix.** A node reports to any node whose message has a higher version. The leader sends its version to silent nodes, and seeds return the changes
that the caller lacks. After a damaged cache, the node fails health checks and refuses tokens until a peer has answered. It keeps the damaged file
until then, so that the next start knows too.

**Cost.** The leader sends two small frames a second to each silent node that has not been removed.

**Tests.** `TestFirstNodeWithDamagedFilesCatchesUpAndCreatesNothing`, `TestNodeCatchesUpAfterAllThatItKnewWereReplaced`.
