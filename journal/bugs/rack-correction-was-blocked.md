# A wrong rack could not be corrected after a restart of the first node

**Found by** an independent tester (a model) of the cluster. It was a regression of cbba85b.

**How it showed.** Two nodes of one machine joined with a wrong `--rack`, so the cluster had two racks and did not form. After a restart of node 1, both `node remove` and a join with the right rack were refused.

**Cause.** The leader [refuses a removal until a join](early-image-accepted-a-change.md), and refused the join until the removal of the machine's other node.

**Fix.** While the leader awaits a join, a join that replaces a node of its machine and names another rack also removes the machine's other nodes, if they are down and have no replica.
Allowing `node remove` was rejected, because an early image would acknowledge a removal that the real cluster never gets. Ignoring the conflict was rejected, because one machine could then get two replicas of a shard.

**Cost.** If that join's rack is the wrong one, the machine's stopped nodes must join again too. They hold no data.

**Test.** `TestJoinCorrectsTheRackOfAMachineAfterARestartOfTheFirstNode` fails without the fix.
