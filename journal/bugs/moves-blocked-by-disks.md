# A full, hung or damaged disk blocked moves

**Found by** an independent tester (a model) of the cluster, as three leads. They were reproduced in simulation and on the planner, not with processes.

| How it showed | Cause | Fix |
|---|---|---|
| A new shard moved no replica while one initial voter had a full disk | `InitialVoters` was cleared only once each was caught up or down | A full or hung disk counts like a node that is down |
| A move to a node with a hung disk never ended | The node still reports, so it is not dead. If only its file queue hangs, it reported a fast disk | It reports the stall of that queue. After a minute, a hung disk counts like a [full one](stalled-rebuilds.md) |
| Two shards without an undamaged replica blocked all other moves to their target | Their leaders send no snapshot, but the moves counted as incoming | A move counts only while its leader is undamaged |

**Cost.** A disk that stalls for a minute restarts the moves to it elsewhere. If such shards get an undamaged leader, a node may receive more than two replicas at once.

**Tests.** `TestInitialVoterWithAnUnwritableDiskDoesNotBlockMoves`, `TestMoveWhoseTargetHasAHungDiskIsRedirected` and `TestShardsWithADamagedLeaderDoNotBlockMovesToTheirTarget` fail without the fixes.
