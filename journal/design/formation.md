# A cluster forms with all its voters

**Problem.** The first node was the topology group's only voter until others had joined. An image of its disk from that time was a quorum, and could commit
in terms that the real group had used. Seven journal entries describe the patches, such as a version step to 1,000,000,000, probes to learners, and exceptions
for join tokens and rack corrections. Three known issues remained: an image gave out node IDs again, a learner's image kept the second history, and its node panicked.

**Options.** Only the chosen one was built.

| option | why not, or its cost |
|---|---|
| `init` writes only keys, and a new command creates the group on running, empty nodes | Every script, unit file and container setup changes. The keys and new nodes can still form a second cluster |
| Only a first node with the mark that `init` leaves in shared memory may form | The documented Docker, Kubernetes and systemd steps all lose that mark |
| The first node waits for every address given to `init` | Those may be a load balancer's |
| **The first node keeps the joins in memory** | Before the formation, only that node answers, and credentials cannot be created |

**Design.** Before the formation the first node runs no replica and writes nothing. A node counts as running while its `Join` call is open. Once such nodes are in
enough racks, the first node stores version 1 of the topology with all voters and the incarnation of each one's process, and then answers the repeated joins. Any other process
creates its voter as suspect, which is the rule that initial shards already had.

A voter that restarts between the formation and the answer must get the same ID, or a power loss at that moment would leave a group without a majority for good.
So a joining node stores a nonce before its first call. Its join key also covers its location, so that clones of one directory stay distinct.

**What cannot be prevented.** The directory of `init`, a valid token and new, empty nodes are exactly the inputs of a real first start. Each formation therefore draws an ID, which
the nodes' certificates carry. Nodes refuse another formation, a Go client pins the first that it reaches, `credential create` writes the ID into its file, and backups record it.
The files of `init` are older than the ID, so a new process that uses one and reaches only the second cluster accepts it.

**Earlier releases.** A cluster that they left with one voter keeps that replica and grows as before. The replica no longer recovers alone, so after a reboot the operator confirms its disk.
An image of it thus never commits, and its log is a prefix of the real one. An image that has already printed join tokens under an earlier release, and first meets its cluster after the upgrade, is no longer
detected: give that node an empty directory. On real processes, directories of 6d71639 from after `init`, and with one, two and three nodes, with and without a reboot, all reached a settled cluster with their credentials.

**Wrong guesses.** A waiting node first logged nothing like `node started`. Scripts that start one node after another wait for that line, and would have waited for ever.

**Cost.** An unformed image has no transport, so it takes the client address of a node that dials it from that node's certificate. Certificates grew by the formation ID and that address.

**Tests.** `TestImagesOfAMinorityKeepNoSecondHistory`, `TestImagesOfAllNodesButOneCommitNothing`, `TestUnreachableImageDoesNotCreateTheSameClusterAgain`,
`TestFormationSurvivesAPowerLossBeforeTheJoinsAreAnswered`, `TestFormationOfAnEarlierReleaseContinuesWithItsData`, and four planted bugs.
