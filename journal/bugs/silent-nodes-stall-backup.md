# Silent nodes stalled the backup of healthy shards

**Found by** an independent tester (a model) of storage and the backup tools.

**How it showed.** With two of six nodes paused, no increment was stored for 8 to 13 s, although one shard had no replica on them.

**Cause.** An increment waits for all shards, and each call to a silent replica waited for its own timeout of 2 or 5 s, one after the other.

**Fix.** A failure detector sends health checks to each node, and ends all calls to one that has answered none for 0.5 s. A shorter call timeout would
have failed every large read on a slow link; the detector's timeout instead grows with the measured latency. The list of credentials still gets 2 s, and
a follower that could prevent a gap 5 s. A leader that gave no position is read as a follower, and a log without a known leader is read for at most 0.5 s in each increment.

**Cost.** One health check a second for each node, and ten during a slow call. A node that has just answered late, as after a short pause, has a longer timeout
for up to half a minute. A leader that answers but has lost its majority still delays an increment by up to 2 s.

**Tests.** `TestSilentNodesDelayOnlyOneIncrement`, `TestNodeOnASlowLinkIsNotSilent`, `TestGrowingLogWithoutAKnownLeaderDoesNotDelayTheIncrement`.
