# With many shards, actions are handed to a shard that was lost seconds ago

Open. An independent tester (a model) of the ledger found it with 128 shards and two paused nodes: payments sent 3 s into the outage blocked the wallets of 20 of 85 payers on healthy shards.

**Cause.** A router notices a lost leader only on a route that is used. Each leader probes one peer every 50 ms, so a cycle takes 6.4 s with 128 shards.

**Why it is open.** There was no time to attempt a fix. Faster probes by every leader would grow with the square of the shard count. The router could instead probe each route once a second.

**Test.** `TestKnownIssueIdleRouteKeepsLostLeader` shows the router's part of the cause.
