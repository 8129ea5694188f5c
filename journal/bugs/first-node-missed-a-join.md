# The first node refused changes after a join through another node

**Found by** a developer (a model), who reproduced an untried lead on real processes.

**How it showed.** In a cluster that was still forming, node 1 rebooted and printed a join token, and a node joined through node 2. Node 1 went on answering that it "changes nothing until another node starts or joins".

**Cause.** Only a join that node 1 served itself ended [its wait for a join](early-images-of-two-nodes.md).

The lead also asked whether node 1 could create the cluster again, or hang. By the code, neither: the wait only adds a search and a refusal, never refuses a join, and is ignored once the topology group has a second member.

**Fix.** The topology group's leader, which every join passes, ends the wait. The first fix compared the topology's node count with that at the token, and [took a replay of the log for a join](early-image-accepted-a-change.md).

**Cost.** None.

**Test.** `TestFirstNodeAcceptsChangesAfterAJoinThroughAnotherNode` fails without the fix.
