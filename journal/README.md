# Journal

One file for each design decision: the problem, the options with their measurements, what failed, and the choice. An entry describes the code of its day, under the
package names of that day. The [docs](../README.md#documentation) describe the present.

## Correctness

- [A vote request waits for the disk](vote-requests.md)
- [Torn blocks in the log](torn-blocks.md)
- [Damaged files of a store](store-damage.md)
- [One process for each node ID](node-identity.md)
- [Recovery of a replica whose disk may be old](recovery.md)
- [Power loss on separate kernels](power-loss.md)
- [Full disks and latent damage](disk-faults.md)
- [The cluster's time](cluster-clock.md)
- [Stored enums, unknown values and the first release's data](stored-formats.md)
- [Identifiers and feed positions after a restore](restore-lineage.md)
- [Derived request IDs: closures, tickets and imports](request-ids.md)
- [Which settlement names an order](settled-orders.md)

## The network path

- [Removing the gateway's hop](routing.md)
- [The time between two rounds on a network](rounds.md)
- [The published runs on separate machines](network-runs.md)
- [What limited 12 and 48 machines](delta-bandwidth.md)
- [The fixed cost of a lightly loaded node](fixed-cost.md)
- [A thousand nodes that connected to each other](connection-storm.md)
- [One hour at the game's load](one-hour.md)
- [Two consensus rounds for a transaction on two shards](two-round-commit.md)
- [One consensus round for two shards](one-round-commit.md)
- [Ordering transactions across shards](ordering.md)
- [The client protocol](client-protocol.md)
- [The C++ SDK and the conformance suite](cpp-sdk.md)
- [Transport and routing between nodes](transport.md)
- [Many machines](scale.md), and [their runs before the first release](scale-runs.md)
- [Topology: membership, placement and splits](topology.md)

## Speed on one machine

- [The baseline](baseline.md)
- [Speed on the 32-core machine](performance.md)
- [Latency at 60,000 actions/s on 8 cores](latency.md)
- [Stalls and background work](tail-latency.md)
- [From 200,000 to 300,000 actions/s](tail-at-300000.md)
- [Runs of the first release on one machine](first-release-runs.md)
- [Is one machine slower than with the first release?](one-machine-regression.md)
- [Pacing entries, and the cost of each entry](batching.md)
- [The apply path and memory](apply-path.md)
- [Which tuning pays by itself?](tuning-alone.md)
- [Followers that execute, or followers that apply the leader's changes](follower-deltas.md)
- [Checkpoints, compactions and the collector under sustained load](background-work.md)
- [Sharing one disk between the log and bulk writes](disk-sharing.md)
- [Starting with a cold page cache](cold-start.md)
- [The paths that the workloads do not stress](other-paths.md)

## Overload and partial failures

- [One admission controller](admission.md)
- [Throughput and latency at saturation](saturation.md)
- [Overload](overload.md)
- [Leaving an overload](metastable-overload.md)
- [Partial failures](gray-failures.md)
- [Congested links and lost frames](congestion.md)
- [The longest wait after an outage](outage-backlog.md)
- [Busy processors and the stall after a cut](busy-processors.md)
- [The time of a failover](failover-time.md)
- [Bounding the replay after a restart](restart-replay.md)
- [A busy wallet that is nearly empty](contention.md)
- [Large results](large-results.md)
- [Bounding results, not only requests](result-sizes.md)
- [Messages above a gRPC client's limit](message-limit.md)
- [Sessions after an outage](sessions.md)

## Replication and storage

- [Replication: one log and one loop for all groups](replication.md)
- [Storage: rows, history and its indexes](storage.md)
- [Account storage](account-storage.md)
- [A cursor for provenance](provenance.md)

## The economy

- [Leases and fencing](leases.md)
- [Market escrow and settlement](market-escrow.md)
- [Orders that must not fill: expiry and freeze](expiry-and-freeze.md)
- [Fees per book, fill-or-kill and delivery containers](market-fees-and-delivery.md)
- [The contents of traded and checked-out containers](container-contents.md)
- [Operations that compose](composed-operations.md)
- [Shared accounts and contracts](shared-accounts.md)
- [Notifications](notifications.md)
- [Containing a faulty instance or a cheat](containment.md)

## Operations

- [A consistent cut for backups](backup.md)
- [Continuous backup](continuous-backup.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Nodes at new addresses, and containers](moving-nodes.md)
- [The console: outages, complete lists and supply over time](console.md)
- [Faults at the edges of operation](operating-faults.md)

## Verification

- [The checker](checker.md)
- [Checking rules that the first release did not have](checker-upgrades.md)
- [The deterministic simulator](simulator.md)
- [The load generator](benchmark.md)
- [The final check](final-check.md)
