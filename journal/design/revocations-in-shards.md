# Every shard enforces a credential's revocation

**Problem.** Only gateways checked tokens, against a list from the topology group. `credential revoke` waited 2 s for each node and then reported success. Nodes that were cut off together kept each other
current, and their shards committed the revoked credential's actions. A backup that asked such a node lacked the revocation. Both were known issues with tests.

## Options

| Option | Result |
|---|---|
| A node refuses all calls without a recent answer from the topology group's majority | Not built. An outage of that group would stop every action, and the bound would depend on clocks. |
| Wait for every node | Not built. One dead node would make every revocation fail. |
| Log the revocation in every shard, and name the credential in every command | Chosen. It needs what a commit needs, a majority of each shard. |

The command sends each shard a query with `BarrierRevoked`. The reply names the shard's slots, so a split that the sender has missed is covered as in any other query. The barrier also waits for
the credential's undecided transactions, so none commits after the success.

A leader also logs whatever its node's list has and its shard lacks. That one rule completes an interrupted command, and brings in the revocations of earlier releases. In the other direction, a replica adds
what it applies to its node's list. That ends the streams of a backup, and corrects the node's listing of credentials, without a check in each of those services.

The wait of up to 2 s for each node remains. It closes connections and protects the calls that need no shard, and no longer decides the result.

## Cost

A command grows by 8 bytes, and by one more if its mask of parts gets a third byte. A shard keeps each revoked ID for ever, in 8 bytes of its checkpoint. A revocation fails while any shard is down.

| Revoked credentials | `BenchmarkIsCredentialRevoked`, one check |
|---|---|
| 0 | 3 ns |
| 100 | 17 ns |
| 100,000 | 21 ns |

Those are medians of three runs on a busy machine. Each replica checks a logged command once, and the leader a read. At 600,000 actions/s with three replicas, 21 ns is 0.04 of a core in the whole cluster.
On 6 healthy nodes the command took 0.26 s, including the start of its process.

**What remains.** Nodes that are cut off from all that know of a revocation accept the token for what needs no shard's majority, such as the status and `confirm-disk`. A follower's node serves its log to a backup until it has applied the revocation or has it from the topology.

**Tests.** `TestRevocationFailsWhileAShardIsCutOffFromTheTopologyGroup`, which fails before this change, and `revocations_test.go` in the shard server. The simulator sends calls under revoked credentials through every fault, and catches two planted bugs.
In one run from 6d71639 with 6 shards, all had logged an earlier revocation after the upgrade.
