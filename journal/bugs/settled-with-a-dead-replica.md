# `status --wait` succeeded with a dead replica

**Found by** independent testers (models) of the operator's tools and of replication.

**How it showed.** For 1 s after a follower had stopped, `status --wait` succeeded, with `unreachable` in its own output. A script that replaced disks one at a time then destroyed
a majority. It also succeeded right after `node drain --no-wait`.

**Cause.** `settled` used only the leader's view, in which a member stays caught up for 1 s after its last answer.

**Fix.** Every replica must also be healthy by its own node's answer to the same poll: open, not suspect, in the leader's term and configuration, undamaged, and on an active node whose disk is not full.
No change of members may be pending, the topology group may not be stalled, and no node may have a later topology than the one that judges. A leader also forgets a member's progress when
its process ends, which the balancer and splits rely on.

Requiring the report's `current` flag was rejected by reading: it compares two ticks, and would flicker under load in some shard of a large cluster.

**Cost.** `status --wait` waits while a disk is full or a replica is damaged.

**Tests.** `TestClusterIsNotSettledOnceAFollowerHasFailed`, `TestClusterIsNotSettledUntilADrainHasFinished` and `TestRestartedFollowerIsNotCaughtUpUntilItSaysSo`.
