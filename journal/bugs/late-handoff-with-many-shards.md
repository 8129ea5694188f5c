# With many shards, actions were handed to a shard that was lost seconds ago

**Found by** an independent tester (a model) of the ledger, with 128 shards and two paused nodes.

**How it showed.** Payments sent 3 s into the outage blocked the wallets of 20 of 85 payers on healthy shards.

**Cause.** A router notices a lost leader only on a route that is used. Each leader probed one peer every 50 ms, so a cycle took 6.4 s with 128 shards.

**Fix.** A leader probes a twentieth of the shards in each tick, so a cycle takes 1 s with any number of shards. The router sends at most one probe for a shard in 0.9 s, so the leaders of one node share them.
A router that probes every route by itself was not built: the nodes that lead nothing hand nothing off, and would pay too.

**Cost.** A node that leads sends about one frame a second for each shard, instead of up to 20 for each of its leaders. That is more only if there are over 20 shards for each of its leaders.

**Tests.** `TestNothingIsHandedToAnyOfManyShardsThatWereLostWhileIdle` and `TestLeadersOfOneNodeShareTheProbesOfAShard` fail without the fix. `TestIdleRouteForgetsLostLeader` shows that the shared probes suffice.
