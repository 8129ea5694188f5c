# An idle early image advanced the topology's version

**Found by** an independent tester (a model) of the cluster.

**How it showed.** A cut-off [early image](early-image-accepted-a-change.md) of node 1 printed one join token and idled for 135 s. It reached version 19, while the real cluster had 13.
After the real nodes had started, node 1 accepted a revoked token, and the topology took no change. After a restart of all nodes, node 1 removed the other voters.

**Cause.** The wait for a join covered only requests. The controller still recorded the silence of node 2, in 16 versions, and States are merged by version alone.

**Fix.** A leader that awaits a join records no silence. It still counts it in memory and plans the rest, because a real first node that has restarted after the last join must complete the topology group.

**Cost.** A restart of such a leader restarts the count towards `--dead-node-timeout`.

**Limit.** Each join token of the image still takes a version, which is [lower than those of the real cluster](join-tokens-of-an-image-hid-changes.md).

**Test.** `TestIdleEarlyImageKeepsItsVersion` fails without the fix.
