# The first node created the cluster a second time

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Node 1 returned with a damaged log and a damaged `topology` file, or from an image of its disk from directly after `init`.
Nodes that joined through it got the IDs 2, 3 and 4 again, and formed a second, empty economy. With the image, the three real nodes exited.

**Cause.** `identity` names node 1 as the topology group's only voter for ever. The replica that it created was suspect, but a suspect
replica with no other voter to ask recovered at once.

**Fix.**

- A damaged cache, or a peer in `lineages`, shows that the group has existed, and the node then creates no replica. Both releases leave those files.
- A suspect sole voter stays suspect until the node has looked for the cluster, and for good if its log ends before the topology's configuration.
  It looks when the first request for the group arrives, at least 3 s after its start: at its `--join`, the addresses given to `init`, the nodes
  that it remembers and the joining node's `--join`. The caller's token must be one that its files list.
- The topology's leader sends its version to each silent node twice a second, so a running cluster finds the image by itself.
- A controller that learns of a version that it has not committed changes nothing more.
- `init` leaves a mark in shared memory, which no image has. A first start that finds it skips the search.

Rewriting `identity` once the group exists was considered. It does nothing for an image, or for a directory that is already damaged.

**What cannot be fixed.** An image that reaches no node of the cluster and is reached by none, and gets joins with the first join token while that is
valid (24 hours), has exactly the inputs of a real first start. `TestKnownIssueUnreachableImageCreatesTheClusterAgain` shows it.

**Cost.** After a reboot or a change of user or container between `init` and the first start, the first join waits until 3 s after that start.
`identity`, `JoinRequest` and `PeerAddresses` have new fields.

**Tests.** `TestFirstNodeWithDamagedFilesCatchesUpAndCreatesNothing`, `TestEarlyImageOfTheFirstNodeNeverLeadsAlone`, `TestImageOfTheFirstNodeDoesNotCreateTheClusterAgain`.
