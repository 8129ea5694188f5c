# A learner's image keeps the second history

[The formation with all voters](../design/formation.md) has since removed the cause.

**Found by** an independent tester (a model) of [the rebuild of an early image](early-image-kept-its-log.md). The code before that fix fails too.

**Symptom.** With 5 replicas, node 1 and a learner of the topology group return from images from before the first promotion. Node 1 prints 40 join tokens before the other nodes start.
Node 1 is rebuilt, but the learner stays `catching up`, and the topology group tolerates 1 failure, not 2. Without the tokens, the cluster settles. In the simulation, 2 tokens sufficed.
If both real nodes had rebooted just after the images were taken, 1 to 20 tokens made the simulation panic instead, as with `topology entry 21 has base version 8, expected 9`. That variant was not run on real processes.

**Cause.** The learner's image confirms that it is still a learner, so it commits the entries of node 1's image. The real group has a voter with its ID, and Raft never replaces a committed entry.
In the simulation it had committed index 56 with the configuration of index 11, while the real configuration had index 40. Only a sole voter gives up its ID.

**Workaround.** Stop the learner's node, delete its data directory and position file, and start it with a join token. The cluster then settled in 2 of 2 runs on real processes.

**Rejected without building.**
- A learner of a sole voter could give up its ID at the first message of another leader. A real replica that has missed its promotion has the same state, and the group may need it for a quorum.
- A replica could give up its ID if the leader has another term at one of its committed indexes. That misses histories that have used the same term.
- A restarted sole voter could send no entries to learners. A formation could then not continue after a reboot.

**Tests.** `TestKnownIssueLearnerImageKeepsSecondHistory`, and `TestIdleImagesOfVoterAndLearnerCatchUp` without the tokens. `TestKnownIssueLearnerImagePanics` has the panic.
