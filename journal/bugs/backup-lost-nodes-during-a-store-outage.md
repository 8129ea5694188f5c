# During a bucket outage the backup reconnected late to a restarted node

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** While the bucket was down, one node was down for 50 s. About 8 s after its start the two others were lost, and the bucket returned. The restore had 0 of the 50 mints from those 8 s, although the last node had them.

**Cause.** The last node serves its log only on a connection that called it before the loss. Only the reading of the status reset gRPC's reconnect backoff, which grows to 120 s, and no status was read while the store failed. For the same reason a node that joined then got no call of `RetainLogs`.

**Fix.** Each call of `RetainLogs` that finds its node unavailable resets that connection's backoff. The list of nodes is read every 30 s also while the store fails.

**Cost.** One connection attempt to each dead node for each attempt at an increment.

**Limit.** Both happen between attempts, so a store that hangs delays them until its call ends.

**Tests.** `TestFollowerReconnectsToARestartedNodeDuringAStoreOutage`, `TestFollowerFindsANewNodeDuringAStoreOutage`.
