# Early images of two nodes let the first lead alone

**Found by** an independent tester (a model) of the cluster, by reading. A simulation confirmed it.

**How it showed.** Nodes 1 and 2 returned from images from before node 3 had joined. Node 1 led the topology group alone, without any request, and a later join
would have skipped the [search for the cluster](cluster-created-twice.md).

**Cause.** An answer from any node replaced that search.

**Fix.** Answers replace it only if they come from enough racks to complete the topology group. Otherwise the first node waits for a request, and every
node of a forming cluster now searches before it sends one.

**Limit.** Images that find no other node still form a cluster if they get a join, or are in enough racks. A real first start has the same inputs.

**Cost.** A forming cluster whose first node has rebooted has no topology leader until the next join or join token.

**Tests.** `TestEarlyImagesOfTwoNodesDoNotLeadWithoutARequest`, `TestFormationContinuesAfterARebootOfTheFirstNode`.

## An operator's command made an image lead

**Found by** an independent tester (a model) of the cluster. A cut-off early image of node 1 acknowledged a revocation, which the real cluster never got. After 25 such changes the real nodes adopted its topology.

**Cause.** Any request started the formation, not only a join.

**Fix.** Until a join, such a node refuses every change but a new join token. That exception is needed if the first token has expired before the first start. Requiring `confirm-disk` for it was tried and
dropped: a node that has reached no other refuses that command, since it cannot check for a revocation.

**Limit.** `node join-token` at a cut-off image still adds one change to a second history, as a join does. The real cluster's [versions are higher](join-tokens-of-an-image-hid-changes.md), so a token hides no real change.

**Cost.** A new cluster whose first node has [restarted](early-image-accepted-a-change.md), rebooted or moved since `init` takes no credential change before the next join.

**Test.** `TestUnreachableImageRevokesNoCredential`.
