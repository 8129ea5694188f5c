# An early image accepted a change after a join token

**Found by** an independent tester (a model) of the cluster.

**How it showed.** A cut-off [early image](early-images-of-two-nodes.md) of node 1 printed a join token, and then acknowledged a revocation that the real cluster never got. No node had joined it. There were three triggers:

- The image was from just after node 2 had joined, so its cached topology had one node and its log two. The replay looked like a join. This was a regression of 061e832.
- The process restarted after the token.
- The revocation went to an image of node 2.

**Cause.** The wait for a join was in the memory of the node that had served the token. It was off by default, and ended on indirect signs of a join. A refused or repeated join ended it too.

**Fix.** The topology group's leader decides, because every request and every join passes it. While it is the only voter, and is not the first process after `init`, it refuses all but joins and
new join tokens until it has itself added a node. A restart thus renews the wait, and nothing is stored. The voters are those of the Raft configuration, since the topology's record lags and includes learners.
Having a leader no longer replaces the search for the cluster either.

**Cost.** Any restart of a forming cluster's first node, not only a reboot, now defers changes until the next join or until the topology group has grown. The leader's refusal
comes after the request's timeout of 5 s, because a join may end it meanwhile.

**Limit.** An image that a node does join still forms a second cluster.

**Tests.** `TestEarlyImageAcceptsNoChangeBeforeAJoin` and `TestImageRefusesChangesAfterAJoinTokenAndARestart` fail without the fix. The tester's three cases pass on real processes.
