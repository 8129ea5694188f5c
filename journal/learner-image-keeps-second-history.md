# A learner's image keeps the second history (open)

**Found by** an independent tester (a model) of [the rebuild of an early image](early-image-kept-its-log.md). The code before that fix fails too.

**Symptom.** With 5 replicas, node 1 and a learner of the topology group return from images from before the first promotion. Node 1 prints 40 join tokens before the other nodes start.
Node 1 is rebuilt, but the learner stays `catching up`, and the topology group tolerates 1 failure, not 2. Without the tokens, the cluster settles.

**Cause.** The learner's image confirms that it is still a learner, so it commits the entries of node 1's image. The real group has a voter with its ID, and Raft never replaces a committed entry.
In the simulation it had committed index 56 with the configuration of index 11, while the real configuration had index 40. Only a sole voter gives up its ID.

**Tests.** `TestKnownIssueLearnerImageKeepsSecondHistory`, and `TestIdleImagesOfVoterAndLearnerCatchUp` without the tokens.
