# Early images of two nodes let the first lead alone

**Found by** an independent tester (a model) of the cluster, by reading. A simulation confirmed it.

**How it showed.** Nodes 1 and 2 returned from images from before node 3 had joined. Node 1 led the topology group alone, without any request, and a later join
would have skipped the [search for the cluster](cluster-created-twice.md).

**Cause.** An answer from any node replaced that search.

**Fix.** Answers replace it only if they come from enough racks to complete the topology group. Otherwise the first node waits for a request, and every
node of a forming cluster now searches before it sends one.

**Limit.** Images that find no other node still form a cluster if they get a join, or are in enough racks. A real first start has the same inputs.

**Cost.** A forming cluster whose first node has rebooted has no topology leader until the next join or other request.

**Tests.** `TestEarlyImagesOfTwoNodesDoNotLeadWithoutARequest`, `TestFormationContinuesAfterARebootOfTheFirstNode`.
