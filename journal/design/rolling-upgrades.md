# Rolling upgrades

> This entry describes `8eb307d`, which was never released. Its design is on main, with the changes in [the cluster version](cluster-version.md).

## Problem

Nodes refused a peer with another preamble, and a leader always logged entries of its own binary's version. So each new format stopped the whole cluster,
with no way back. A mix of two releases was silent: each side logged only "peer is unreachable", after the new binary had already raised the format of its log.

## Options

They were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What has a version | Each connection. Relays and detours forward frames that they do not decode, and an entry outlives any connection. | The cluster, in the topology. A leader reads it once for each entry, not for each action. |
| Who switches | The controller, as soon as the last node is upgraded. The upgrade would become final at the moment when the release first carries all the load. | An operator's command. The status and an alert recall it. |
| When | On the nodes' reports. A report can be a second old, and its node may be restarting with the old binary, as a voter that cannot execute what it has stored. | In two steps: required, which every node stores and confirms, and then active. |
| Nodes that are down | Switch without those whose last binary was new. A node is often down because it is being rolled back. | They prevent the switch until they return or are removed. |
| The second binary of the test | A linker flag that only changes the number. It would pass if entries were misread. | A build tag that also changes the entry's header. In a release that branch is constant false. |

Three cases needed more than the topology:

- A disk image from before the switch has an old topology, so the old binary starts on it. The handshake therefore carries the required version. Only that
  makes a node exit, never a peer's own minimum: one binary that is too new could otherwise stop all the others.
- A new leader may have learned of the switch later than its predecessor, and would log an old entry after a new one. A shard keeps the highest version of its log, in its checkpoints too.
- A node whose cached topology is damaged has only that of its join, which may be several versions old. It skips the check for a binary that is too new.

The first release closes a connection with an unknown preamble and says nothing. So a node that has never run this release dials its peers with the old preamble before it opens
its data. A completed TLS handshake proves that the peer is of this cluster and of that release.

## Checks

`TestRollingUpgradeKeepsEveryPromise` had no violation in 47,117 checked steps, in 62 s. It also restores and audits three backups.
With the binary of 6646bba, `TestRandomTrafficAcrossUpgradeKeepsEveryPromise` starts the new binary on one node, gets the error, and returns that node to the first release.
That test had been failing with about 100 false violations: its traffic had come to send fields that the first release ignores. It now omits them until the upgrade.

At 60,000 actions/s, with `status --wait` after each node, the three restarts took 23 s. The checker passed 8.3 million steps. p99 was 175, 276 and 266 ms in the seconds of the three
stops, and 12 to 16 ms around the switch. No shard stalled for more than 30 ms, so the delay is probably in the calls that the stopping node had accepted. Draining its clients first was not tried.

| Removed | Test that fails |
|---|---|
| The wait for every node's stored version | `TestSwitchWaitsForNodeThatIsRolledBackDuringFinalization` |
| The version of the log as a lower bound | `TestLeaderWithStaleTopologyKeepsVersionOfLog` |
| The versions of the handshake | `TestOutdatedBinaryIsToldAndRefused` |
| The active version in the proposer | `TestRollingUpgradeKeepsEveryPromise`: the old binaries stop at the first new entry |

## A real upgrade at the game's load

The benchmark of 1093685 ran `peak --stored-scale 0` for 140 s on three nodes, with three `restart_nodes` faults: to 6efee245 at 6 s, back at 46 s, and forward again at 88 s. The machine was otherwise idle.

| run | p99, ms | worst window, ms | seconds with a p99 above 50 ms | longest stall, ms | steal, s |
|---|---|---|---|---|---|
| 1 | 23 | 48 | 3, up to 140 ms | 16 | 57 |
| 2 | 23 | 198 | 2, up to 229 ms | 40 | 3 |
| 3 | 19 | 56 | 3, up to 89 ms | 54 | 6 |

The checker passed each, on 19.4 million steps, with no unknown outcome and no lost session. **Only the first run met 50 ms.** The slow seconds were not traced.

The schedule was too tight in two ways. A node took 7 to 26 s to become ready, longer with each round, so in every run one round began before the last node of the previous one was ready. And `finalize-upgrade`
succeeded only once the load had ended, so the switch itself was not measured at this rate. The cause of the slow readiness was [the replay of the log](../measurements/readiness-after-a-restart.md).
