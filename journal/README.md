# Journal

One file for each design decision: the problem, the options with their measurements, what failed, and the choice. An entry describes the code of its day, under the
package names of that day. The [docs](../README.md#documentation) describe the present.

## Design

### Correctness

- [A vote request waits for the disk](design/vote-requests.md)
- [Torn blocks in the log](design/torn-blocks.md)
- [Damaged files of a store](design/store-damage.md)
- [One process for each node ID](design/node-identity.md)
- [Recovery of a replica whose disk may be old](design/recovery.md)
- [Full disks and latent damage](design/disk-faults.md)
- [Replicas execute every entry, and compare digests](design/replica-digests.md)
- [The cluster's time](design/cluster-clock.md)
- [The cluster's time is an interval](design/time-interval.md)
- [Replicas agree on which segments may be missing](design/archive-manifest.md)
- [Stored enums, unknown values and the first release's data](design/stored-formats.md)
- [Identifiers and feed positions after a restore](design/restore-lineage.md)
- [Derived request IDs: closures, tickets and imports](design/request-ids.md)
- [Fills in the maker's history](design/settled-orders.md)
- [A resolution names the origin of its action](design/resolution-origin.md)
- [Tolerated failures with cut links](design/tolerance-with-cut-links.md)
- [A mint quota for the whole cluster](design/cluster-mint-quota.md)
- [A log that never blocks](design/log-queue.md)
- [Tagged sections in a shard's checkpoint](design/state-sections.md)
- [A session's end is reported only once every shard enforces it](design/session-fences.md)
- [Every shard enforces a credential's revocation](design/revocations-in-shards.md)
- [A cluster forms with all its voters](design/formation.md)
- [What a deletion of a backup, and the end of a fetch, must prove](design/backup-deletions.md)
- [Corrections fail closed](design/correction-rules.md)
- [Every deletion and replacement of history checks its own condition](design/deletion-conditions.md)
- [Finding and rebuilding an incomplete archived index](design/index-repair.md)
- [Sending a large topology](design/topology-in-parts.md)

### The network path

- [Slow nodes, failover times and hedged calls](design/slow-nodes.md)
- [Stable verdicts on slow nodes: saturation, steal and leader moves](design/stable-verdicts.md)
- [Removing the gateway's hop](design/routing.md)
- [The time between two rounds on a network](design/rounds.md)
- [A window that allows for the commit delay](design/entry-window.md)
- [Aligned rounds](design/aligned-rounds.md)
- [One frame of calls and of replies in a round](design/merged-frames.md)
- [Early writes by total wait, and the floor of twelve machines](design/early-writes.md)
- [One log for each node, and other ways to share a round](design/shared-log.md)
- [New log segments without zeros](design/log-segment-allocation.md)
- [The fixed cost of a lightly loaded node](design/fixed-cost.md)
- [A thousand nodes that connected to each other](design/connection-storm.md)
- [Two consensus rounds for a transaction on two shards](design/two-round-commit.md)
- [One consensus round for two shards](design/one-round-commit.md)
- [Ordering transactions across shards](design/ordering.md)
- [The client protocol](design/client-protocol.md)
- [The C++ SDK and the conformance suite](design/cpp-sdk.md)
- [SDKs for Unreal and Unity](design/engine-sdks.md)
- [Transport and routing between nodes](design/transport.md)
- [Many machines](design/scale.md)
- [Topology: membership, placement and splits](design/topology.md)
- [The waits that the ledger imposes on itself](design/self-imposed-waits.md)

### Speed on one machine

- [Stalls and background work](design/tail-latency.md)
- [Timing an action's stages](design/stages.md)
- [Collections, and followers that yield to them](design/collections-and-followers.md)
- [Decoding a request in one pass](design/request-decoder.md)
- [Hints, and reads that go first](design/hints.md)
- [Pacing entries, and the cost of each entry](design/batching.md)
- [The apply path and memory](design/apply-path.md)
- [What can leave the apply goroutine](design/output-stage.md)
- [The cost of a follower](design/follower-batches.md)
- [Pauses of the apply goroutine](design/apply-pauses.md)
- [250,000 sells a second on one book](design/hot-book.md)
- [Followers that execute, or followers that apply the leader's changes](design/follower-deltas.md)
- [Checkpoints, compactions and the collector under sustained load](design/background-work.md)
- [Sharing one disk between the log and bulk writes](design/disk-sharing.md)
- [The log on a disk that has run out of bandwidth](design/slow-disk.md)

### Overload and partial failures

- [The Go SDK's modules](design/go-modules.md)
- [Clients follow the cluster](design/client-steering.md)
- [100,000 instances](design/many-instances.md)
- [One admission controller](design/admission.md)
- [The oldest request first, or a refusal at once](design/oldest-first.md)
- [An overload that lasts](design/lasting-overload.md)
- [One tree of reservations](design/reservation-tree.md)
- [Overload](design/overload.md)
- [Leaving an overload](design/metastable-overload.md)
- [Partial failures](design/gray-failures.md)
- [Congested links and lost frames](design/congestion.md)
- [The longest wait after an outage](design/outage-backlog.md)
- [Busy processors and the stall after a cut](design/busy-processors.md)
- [The time of a failover](design/failover-time.md)
- [Bounding the replay after a restart](design/restart-replay.md)
- [A busy wallet that is nearly empty](design/contention.md)
- [Large results](design/large-results.md)
- [Bounding results, not only requests](design/result-sizes.md)
- [Messages above a gRPC client's limit](design/message-limit.md)
- [Sessions after an outage](design/sessions.md)
- [The queue of a flooded account](design/account-queues.md)
- [Late retries, the backlog's share, and what a refusal proves](design/backlog-and-refusals.md)
- [Surviving a burst with default settings](design/bursts.md)
- [Cold memory](design/cold-memory.md)
- [The order of a backlog at a leader, and after a split](design/saturated-leader.md)
- [A latency that the load does not cause](design/sustained-rate.md)
- [A budget of visited rows](design/work-budget.md)

### Replication and storage

- [Replication: one log and one loop for all groups](design/replication.md)
- [Storage: rows, history and its indexes](design/storage.md)
- [History on disks of a fixed size](design/archived-indexes.md)
- [The history of a merged shard](design/history-predecessors.md)
- [An unmounted share is an outage of the archive](design/unmounted-archive.md)
- [Request IDs at any age](design/request-id-lookups.md)
- [Account storage](design/account-storage.md)
- [A cursor for provenance](design/provenance.md)
- [One lifecycle for a replica](design/replica-lifecycle.md)
- [Which limits of the replication can be removed](design/limits-of-replication.md)

### The economy

- [Leases and fencing](design/leases.md)
- [Market escrow and settlement](design/market-escrow.md)
- [Orders that must not fill: expiry and freeze](design/expiry-and-freeze.md)
- [Fees per book, fill-or-kill and delivery containers](design/market-fees-and-delivery.md)
- [Regional markets](design/regional-markets.md)
- [The contents of traded and checked-out containers](design/container-contents.md)
- [Operations that compose](design/composed-operations.md)
- [Shared accounts and contracts](design/shared-accounts.md)
- [Notifications](design/notifications.md)
- [Containing a faulty instance or a cheat](design/containment.md)
- [A catalog of item types and currencies](design/item-catalog.md)
- [Undoing a faulty build](design/corrections.md)
- [Limits of the rules that stay](design/limits-of-the-rules.md)

### Operations

- [The state at one cut](design/state-export.md)
- [Placement by load](design/placement-by-load.md)
- [Sites](design/sites.md)
- [Merges](design/merges.md)
- [The pause of a split](design/split-pause.md)
- [Rotating the authority](design/authority-rotation.md)
- [Load balancers, proxies and advertised addresses](design/proxies-and-addresses.md)
- [A one-node ledger for a game's tests](design/sandbox.md)
- [A consistent cut for backups](design/backup.md)
- [Continuous backup](design/continuous-backup.md)
- [A catalog for the continuous backup](design/backup-catalog.md)
- [Incremental bases](design/incremental-bases.md)
- [A restore serves before it has the old history](design/deferred-history.md)
- [Nodes store the positions of a backup's log readers](design/stored-log-readers.md)
- [Three assumptions about S3](design/s3-assumptions.md)
- [Rolling upgrades](design/rolling-upgrades.md)
- [One cluster version for all formats](design/cluster-version.md)
- [A stopping node hands over, and a started one waits to be ready](design/handover.md)
- [Nodes at new addresses, and containers](design/moving-nodes.md)
- [The console: outages, complete lists and supply over time](design/console.md)
- [Faults at the edges of operation](design/operating-faults.md)
- [Which limits of backups and archives break a promise](design/limits-of-backups.md)
- [What credentials, request IDs and budgets cannot do](design/limits-of-security.md)

### Verification

- [The checker](design/checker.md)
- [Checking rules that the first release did not have](design/checker-upgrades.md)
- [The deterministic simulator](design/simulator.md)
- [The load generator](design/benchmark.md)
- [Three SDKs with one behaviour](design/sdk-conformance.md)

## Measurements

Runs, profiles and checks, with the worse results too.

- [The published runs on one machine](measurements/published-runs.md)
- [Figures that the manual had before the seventh release](measurements/earlier-published-figures.md)
- [Power loss on separate kernels](measurements/power-loss.md)
- [Where the time goes, on 12 and 48 machines](measurements/where-the-time-goes.md)
- [Twelve machines, with aligned rounds](measurements/twelve-machines.md)
- [The published runs on separate machines](measurements/network-runs.md)
- [What limited 12 and 48 machines](measurements/delta-bandwidth.md)
- [One hour at the game's load](measurements/one-hour.md)
- [Runs on many machines before the first release](measurements/scale-runs.md)
- [What the replaced mechanisms cost at the full rate](measurements/cost-of-the-replacements.md)
- [The baseline](measurements/baseline.md)
- [What the fixes after a3c38c8 cost](measurements/cost-of-the-fixes.md)
- [Speed on the 32-core machine](measurements/performance.md)
- [Latency at 60,000 actions/s on 8 cores](measurements/latency.md)
- [From 200,000 to 300,000 actions/s](measurements/tail-at-300000.md)
- [The slow windows at 240,000 actions/s](measurements/slow-windows.md)
- [Runs of the first release on one machine](measurements/first-release-runs.md)
- [Is one machine slower than with the first release?](measurements/one-machine-regression.md)
- [What executing an action costs](measurements/execution-cost.md)
- [Where the CPU of an action goes, and why it is not 45 µs](measurements/cpu-per-action.md)
- [What stands between execution and twice its floor](measurements/execution-stalls.md)
- [Which tuning pays by itself?](measurements/tuning-alone.md)
- [Starting with a cold page cache](measurements/cold-start.md)
- [Why a restarted node took 7 to 26 s to become ready](measurements/readiness-after-a-restart.md)
- [The paths that the workloads do not stress](measurements/other-paths.md)
- [Throughput and latency at saturation](measurements/saturation.md)
- [What grows with a shard's age](measurements/cost-by-age.md)
- [The final check](measurements/final-check.md)
- [Regression checks of the seventh release](measurements/regression-checks.md)
- [The final check of the seventh release](measurements/final-check-of-the-seventh-release.md)
- [Checks after the fixes of the bugs of 57a4dd7e](measurements/checks-after-the-bug-fixes.md)
- [Why the syncs of all nodes stall together](measurements/disk-stalls.md)
- [How long the largest requests hold a shard](measurements/largest-requests.md)
- [Limits on one machine](measurements/limits-on-one-machine.md)
- [Limits on twelve machines](measurements/limits-on-twelve-machines.md)
- [Checks of the fixes of cluster version 8](measurements/checks-of-cluster-version-8.md)
- [The final check of the bug fixes](measurements/final-check-of-the-bug-fixes.md)

## Bugs

One file for each bug, in the order of their names: who found it, how it showed, its cause, the fix, its cost and its test.

- [The acknowledgement of an unsent message](bugs/acknowledgement-of-an-unsent-message.md)
- [An action used a damaged item](bugs/action-used-a-damaged-item.md)
- [No advice when a live node has lost its voter](bugs/advice-for-a-lost-voter.md)
- [A retry stopped a cluster that had lost its archive flags](bugs/archive-flags-removed.md)
- [A damaged segment replaced the only good copy in the archive](bugs/archive-object-overwritten.md)
- [A search by time read the archive page by page](bugs/archive-search.md)
- [Reads of several shards never succeeded over slow links](bugs/attempts-over-slow-links.md)
- [An audit failed across a merge and a split](bugs/audit-across-a-merge-and-a-split.md)
- [An audit failed when its node stopped](bugs/audit-lost-its-node.md)
- [Audits waited for the whole backlog of another credential](bugs/audit-queue-without-shares.md)
- [A damaged log record on the leader stopped the continuous backup](bugs/backup-and-damaged-log.md)
- [One isolated node stopped every backup](bugs/backup-and-isolated-node.md)
- [A backup during a move had no rows](bugs/backup-during-a-move.md)
- [A backup lacked the child of a split that the topology group had not recorded](bugs/backup-during-unrecorded-split.md)
- [A continuous backup exited if it started while its S3 server restarted](bugs/backup-exited-during-store-restart.md)
- [A backup has a credential that was created after its cut](bugs/backup-has-a-later-credential.md)
- [A backup that needed no archive referred to archived indexes](bugs/backup-hid-its-archived-indexes.md)
- [During a bucket outage the backup reconnected late to a restarted node](bugs/backup-lost-nodes-during-a-store-outage.md)
- [A backup lacked a revocation that preceded its cut](bugs/backup-missed-a-revocation.md)
- [A leader's hung read ended a backup, and blocked the next ones](bugs/backup-of-a-hung-leader.md)
- [A leader that failed during the cut hung the backup](bugs/backup-of-a-stopped-replica.md)
- [A backup copied a damaged file and succeeded](bugs/backup-of-damaged-files.md)
- [A backup of nodes of an earlier release claimed to be verified](bugs/backup-of-old-nodes.md)
- [A backup took its credentials from a stale node](bugs/backup-of-stale-credentials.md)
- [The group could not read a backup two levels below a setgid directory](bugs/backup-parents-ignored-setgid.md)
- [Two continuous backups with the same path released each other's log](bugs/backup-reader-id.md)
- [A continuous backup that started on an unmounted share wrote to the disk below](bugs/backup-started-on-unmounted-share.md)
- [A backup's stream outlived its credential and its client](bugs/backup-stream-lifetime.md)
- [A store's false answers made the continuous backup delete intact objects](bugs/backup-trusted-absence.md)
- [`backup verify` and `restore` needed the system's temporary directory](bugs/backup-verify-needed-temporary-directory.md)
- [One shard without a leader stopped the backup of all](bugs/backup-with-leaderless-shard.md)
- [A follower took no base once its configured nodes were gone](bugs/base-and-lost-address.md)
- [One blocked account stopped all settlements to its shard](bugs/blocked-payees.md)
- [A flooded account delayed its freeze](bugs/busy-account-delays-freeze.md)
- [A busy consumer's feed kept its grown timeout](bugs/busy-consumer-kept-grown-timeout.md)
- [Half of the nodes were avoided as slow while the rest saturated](bugs/busy-nodes-were-avoided.md)
- [One busy seller delayed other makers' settlements](bugs/busy-seller-delays-settlements.md)
- [A cached test result hid a broken server](bugs/cached-process-tests.md)
- [The frame of calls changed without a new protocol version](bugs/call-frame-without-a-version.md)
- [A failed read blocked an account for a whole outage](bugs/cancellable-reads.md)
- [Cancelled gRPC calls leaked the response budget](bugs/cancelled-calls-leak-budget.md)
- [A new catalog could block the delivery of a contract (partly open)](bugs/catalog-stranded-contracts.md)
- [A catch-up on a nearly full link made calls wait for up to 36 s](bugs/catch-up-on-a-full-link.md)
- [Review of the tests that changed after a3c38c8](bugs/changed-tests.md)
- [The test of traffic across an upgrade always failed](bugs/checker-across-upgrades.md)
- [The checker missed a commit after a service's closure](bugs/checker-closure-of-a-shared-id.md)
- [The checker accepted code 431 for an operator](bugs/checker-excused-an-operators-rejection.md)
- [The checker ignored lookups by transaction ID, and code 106 of a checkout](bugs/checker-lookups-by-id.md)
- [The checker refused a valid rejection](bugs/checker-misplaced-arrival.md)
- [The checker reported a resolved `open_session` as a lost action](bugs/checker-resolved-sessions.md)
- [The checker applied `without_session` to an instance](bugs/checker-role-of-a-resolution.md)
- [The checker could not read a history across a restore](bugs/checker-slices-at-a-restore.md)
- [The checker took another request for the success of a freeze](bugs/checker-took-another-request-for-a-freeze.md)
- [A client with a session never left a node whose link was slow](bugs/client-stayed-on-slow-node.md)
- [The search for a location's cluster ID stopped a running backup](bugs/cluster-check-stopped-running-backup.md)
- [The first node created the cluster a second time](bugs/cluster-created-twice.md)
- [Manifests in cold storage stop the retention](bugs/cold-manifests-stop-retention.md)
- [Three commands failed on a slow link or a restart](bugs/commands-on-a-slow-link.md)
- [Two concurrent applies can fail for most online accounts (open)](bugs/concurrent-applies-take-each-others-leases.md)
- [A refused conditional write discarded a base, or ended the follower](bugs/conditional-write-conflicts.md)
- [Calls waited over 2 s beside a congested node](bugs/congested-node-waits-longer.md)
- [Consecutive large reads timed out if every link was slow](bugs/consecutive-large-transfers.md)
- [The console said that a book had never had an order](bugs/console-book-without-order.md)
- [The console failed on a closure, or showed a wrong time for it](bugs/console-closure-without-time.md)
- [Six faults of the console](bugs/console-filters-and-navigation.md)
- [A console test depended on the benchmark's data](bugs/console-test-hidden-effect.md)
- [The console's token outlived Sign out](bugs/console-token-after-sign-out.md)
- [Wrong answers of the console and the status](bugs/console-wrong-answers.md)
- [The group of a setgid directory could not read a continuous backup](bugs/continuous-backup-ignored-setgid.md)
- [Contracts that could start but never complete](bugs/contract-step-limits.md)
- [The C++ and C# SDKs changed the times of a contract](bugs/contract-times-were-rounded.md)
- [Where the documents of a3c38c8 contradicted each other](bugs/contradictions-in-the-docs.md)
- [An increment stored during a read outage continued an ended chain](bugs/control-increment-continued-ended-chain.md)
- [A copy of a directory took a failed probe for a stopped original](bugs/copy-evicted-original-after-failed-probe.md)
- [A copy that had missed many credentials evicted its original](bugs/copy-missed-large-update.md)
- [A faulty ship that was sold with a module inside was burned without a refund](bugs/correction-burned-a-loaded-ship.md)
- [A correction burned a job's outputs and returned no input](bugs/correction-burned-a-selected-job.md)
- [A correction burned cargo for which a courier had forfeited the collateral](bugs/correction-burned-forfeited-cargo.md)
- [`correction apply` cancelled an order that the operator had spared](bugs/correction-cancelled-a-spared-order.md)
- [A correction could never finish for a large container, a retired input or over 2^63 units](bugs/correction-could-not-finish.md)
- [A deferral undid a completed correction](bugs/correction-deferral-undid-a-correction.md)
- [A correction deferred an exchange with a tax](bugs/correction-deferred-a-taxed-exchange.md)
- [A correction deferred free loot that its transaction shared](bugs/correction-deferred-shared-loot.md)
- [A trade in which both parties paid was reversed gross](bugs/correction-ignored-a-counterpayment.md)
- [A correction ignored the costs of other accounts, and claims](bugs/correction-ignored-other-accounts.md)
- [A vendor's faulty payment was charged back, and the ship that it bought stayed burned](bugs/correction-kept-what-a-vendor-bought.md)
- [The reversal of a fill minted its sale fee](bugs/correction-minted-a-sale-fee.md)
- [A correction accepted narrower flags, and refused wider ones](bugs/correction-misjudged-its-own-ticket.md)
- [A list of kinds with a space silently omitted faulty mints](bugs/correction-misread-kind-lists.md)
- [A correction missed a ticket from before its start](bugs/correction-missed-earlier-ticket.md)
- [A correction priced a ship like a unit of ore](bugs/correction-priced-a-ship-as-ore.md)
- [A correction retained the wrong part of an earlier chargeback](bugs/correction-retained-the-wrong-chargeback.md)
- [A repeated apply made another ticket reverse a shared craft](bugs/correction-reversed-a-shared-craft.md)
- [A correction burned 999 of a job's 1,000 outputs, and restored nothing](bugs/correction-rounded-a-job-to-nothing.md)
- [Two corrections charged back one vendor's payment twice](bugs/correction-tickets-shared-payment.md)
- [Two corrections burned a buyer's clean units, and refunded one sale twice](bugs/correction-tickets-shared-units.md)
- [A ticket with a hashed item list undid another ticket's correction](bugs/correction-undone-by-item-list-ticket.md)
- [A correction waited for, or was refused after, other tickets](bugs/correction-waited-for-other-tickets.md)
- [Wider flags reversed the past of bartered units without the barter](bugs/correction-wider-flags-reversed-barter.md)
- [The largest courier contracts of a3c38c8 could not be accepted](bugs/courier-contract-of-earlier-release.md)
- [A courier offer committed although the escrow was outside the credential's scope](bugs/courier-offer-scope.md)
- [A courier offer committed although no acceptance could](bugs/courier-offer-size.md)
- [A C# courier offer could have no deadline](bugs/courier-without-deadline.md)
- [One DNS lookup could block the C++ SDK](bugs/cpp-lookup-blocked-dials.md)
- [After a crash of all nodes in a merge, the merged accounts were unreachable](bugs/crash-in-merge-lost-the-route.md)
- [A node of the previous release ignored `--credential-id`](bugs/credential-filter-was-ignored.md)
- [Expired credentials filled the table](bugs/credential-table-full.md)
- [One credential took all of a leader's slots](bugs/credential-took-all-leader-slots.md)
- [One credential took all session slots of a shard](bugs/credential-took-all-session-slots.md)
- [Crossed dials kept two connections](bugs/crossed-dials-kept-two-connections.md)
- [The cut of a first release's backup could be too high](bugs/cut-of-first-release-backup.md)
- [A leader that was cut off gave code 202 after 2.3 s](bugs/cut-off-leader-answers-late.md)
- [A rack that was cut off passed health checks](bugs/cut-off-rack-stays-healthy.md)
- [A backup's manifest had no checksum](bugs/damaged-backup-manifest.md)
- [Snapshots spread a damaged archive receipt](bugs/damaged-receipts.md)
- [A damaged run of a closed log stayed, and held back other repairs](bugs/damaged-run-of-a-closed-log-stayed.md)
- [The dead target of a drain blocked other rebuilds](bugs/dead-drain-target.md)
- [The dead-node timeout, and replica counts two apart](bugs/dead-node-timeout-and-balance.md)
- [A new cluster waited for the dead target of its first move](bugs/dead-target-of-the-first-move.md)
- [Each declined handoff leaked an entry](bugs/declined-handoff-leak.md)
- [A node behind a congested link accepted a revoked token](bugs/delayed-messages-renewed-trust.md)
- [A delayed copy of a revocation ended a later session](bugs/delayed-revocation.md)
- [A delayed copy of a request undid a later one](bugs/delayed-topology-requests.md)
- [A deleted segment of the write-ahead log stopped the node](bugs/deleted-log-segment.md)
- [The quantities of `inspect descendants` exceeded the item](bugs/descendants-exceeded-the-item.md)
- [The descendants of an item named another action's item](bugs/descendants-of-a-shared-id.md)
- [Detours turned a short outage into a collapse](bugs/detours-under-congestion.md)
- [A disk lost in a cluster's first second](bugs/disk-loss-during-formation.md)
- [A disk without a free byte blocked the recovery from a power loss](bugs/disk-without-a-free-byte.md)
- [`node drain` ended when the node that it polled died](bugs/drain-and-a-dead-node.md)
- [A drain without a target, and a wrong rack](bugs/drain-and-wrong-rack.md)
- [A drain gave replicas to a slow node](bugs/drain-chose-a-slow-node.md)
- [A drain called a voter empty](bugs/drain-trusted-a-stale-replica.md)
- [Without a leader, the backup did not read a drained node's entries](bugs/drained-node-of-a-leaderless-shard.md)
- [A service's retry of an instance's draw committed twice](bugs/draw-committed-twice.md)
- [Draws on one wallet that ended unknown](bugs/draws-under-overload.md)
- [A dry run accepted compensations that the command refused](bugs/dry-run-limits.md)
- [Dry runs accepted three more refused commands](bugs/dry-run-of-refused-commands.md)
- [An early image accepted a change after a join token](bugs/early-image-accepted-a-change.md)
- [An early image kept the log of its second history](bugs/early-image-kept-its-log.md)
- [Early images of two nodes let the first lead alone](bugs/early-images-of-two-nodes.md)
- [Queries that missed an acknowledged action](bugs/early-replies.md)
- [The documented upgrade from the first three releases ended at cluster version 4](bugs/early-upgrade-ended-at-version-4.md)
- [Edited terms delivered a job early](bugs/edited-contract-terms.md)
- [A follower reported success for an empty location](bugs/emptied-backup-location.md)
- [Payables of 0 stopped settlement](bugs/empty-payables.md)
- [An empty replica hid the log of a removed one](bugs/empty-replica-hid-a-removed-log.md)
- [The C++ and C# SDKs waited half as long as documented](bugs/engine-sdks-halved-timeouts.md)
- [The C++ and C# SDKs lacked the fixes for host names](bugs/engine-sdks-host-names.md)
- [The C++ and C# SDKs kept a silent connection while their other node was down](bugs/engine-sdks-kept-silent-connection.md)
- [The C++ and C# SDKs lacked five more rules of the Go SDK](bugs/engine-sdks-lacked-later-fixes.md)
- [The C++ and C# SDKs returned to their node during a large read](bugs/engine-sdks-moved-during-large-transfer.md)
- [The C++ and C# SDKs never left a slow link](bugs/engine-sdks-stayed-on-slow-link.md)
- [A scope that allowed contracts also allowed the checkout of their escrow](bugs/escrow-in-scope.md)
- [The Go examples failed after the documented catalog](bugs/examples-failed-with-example-catalog.md)
- [The examples missed a lease that had ended within a gap](bugs/examples-missed-ended-lease.md)
- [An exchange near the item limit could be offered, but not accepted](bugs/exchange-item-limit.md)
- [One stack served two requests of an exchange](bugs/exchange-repeated-stack.md)
- [An exchange took what was inside a requested stack](bugs/exchange-takes-cargo.md)
- [Connections of expired credentials hid an old token from a finish](bugs/expired-connections-hid-old-token.md)
- [Queries ran on after their deadline](bugs/expired-queries.md)
- [An expired token opened a stream while the cluster's time was unknown](bugs/expired-token-after-restart.md)
- [The directory of an export ignored the umask](bugs/export-directory-ignored-umask.md)
- [A resumed export erased a truncated archive](bugs/export-erased-a-truncated-archive.md)
- [A resumed export erased a file that was no export](bugs/export-erased-an-archive.md)
- [A refused export did not name the cut of a restore](bugs/export-refusal-omitted-the-cut.md)
- [A resumed export judged a file by its appearance](bugs/export-resume-asks-the-cluster.md)
- [A resumed export erased text that had been added to the file](bugs/export-resume-erased-added-text.md)
- [A following export waited for a timestamp in the future](bugs/export-resume-future-timestamp.md)
- [A resumed export kept a valid line that was not the cluster's](bugs/export-resume-kept-a-wrong-record.md)
- [A resumed export refused damage in its last synced page](bugs/export-resume-last-synced-page.md)
- [A resumed export was slow on, or refused, its own damage](bugs/export-resume-refused-own-damage.md)
- [A resumed export refused a large file whose JSON had spaces](bugs/export-resume-refused-white-space.md)
- [Resuming an export](bugs/export-resume.md)
- [A finite export counted its wait for a permit as a failure](bugs/export-retry-deadline.md)
- [A resumed export truncated a large archive](bugs/export-truncated-a-large-archive.md)
- [A node went on after a failed fsync in a split, a merge or a backup](bugs/failed-fsync-in-resharding-was-skipped.md)
- [A failed fsync of `topology` or `lineages` was only logged](bugs/failed-fsync-of-node-files.md)
- [A replica gave up its vote at the first bad byte](bugs/failed-machines.md)
- [One failed manifest left a bucket no space for later bases](bugs/failed-manifest-filled-a-bucket.md)
- [A damaged replica released the entries that the only intact one needed](bugs/failed-replica-released-its-log.md)
- [Failed syncs of a snapshot and of a receipt were only logged](bugs/failed-storage-syncs.md)
- [The log replayed a frame whose sync had failed](bugs/failed-sync-left-clean-pages.md)
- [The status did not say why a merge kept failing](bugs/failing-merge-named-no-cause.md)
- [A failover dialed the silent node under its other name](bugs/failover-redialed-silent-node.md)
- [One empty listing and one false 404 opened a gap in a continuous backup](bugs/false-404-opened-a-gap.md)
- [An undecided settlement hid a fee from `list_orders` after an upgrade](bugs/fee-behind-an-undecided-settlement.md)
- [`list_orders` omitted the first fee of an earlier release's schedule](bugs/fee-books-after-upgrade.md)
- [With many shards, `list_orders` failed for minutes after an upgrade](bugs/fee-books-of-many-shards.md)
- [`list_orders` omitted a fee recipient's payable](bugs/fee-recipients-payable.md)
- [After the upgrade, a retry of `set_book_fees` got code 105](bugs/fee-schedule-fingerprint.md)
- [The feed lost or doubled effects across a split and a merge](bugs/feed-across-a-split-and-a-merge.md)
- [A feed stalled silently after its nodes were replaced](bugs/feed-after-node-replacement.md)
- [A feed behind a load balancer failed after one lost connection](bugs/feed-behind-load-balancer.md)
- [The feed cancelled a batch that was still arriving](bugs/feed-cancelled-arriving-batch.md)
- [The feed spent its retries on unreachable addresses](bugs/feed-connect-timeout.md)
- [The SDK's feed kept its grown timeout](bugs/feed-kept-grown-timeout.md)
- [The feed could not pass records that compress well](bugs/feed-of-compressible-records.md)
- [The SDK's feed repeated a failure for ever, and knew only leaders](bugs/feed-retries-without-progress.md)
- [The feed repeated calls that could not succeed, and waited without end](bugs/feed-timeouts.md)
- [A restored node said that it had its old history, and had only placeholders](bugs/fetch-ended-with-placeholders-left.md)
- [The fetch of old history filled every disk of a restored cluster](bugs/fetch-filled-the-disks.md)
- [A fetched gap was not checked with a redundant archive](bugs/fetched-gap-unchecked-with-a-redundant-archive.md)
- [Files that a command reported as written](bugs/files-after-power-loss.md)
- [A node gave a final refusal from its stale cluster version](bugs/final-refusal-from-stale-version.md)
- [A rotation's finish succeeded while nodes were cut off](bugs/finish-ignored-silent-nodes.md)
- [`authority rotate --finish` claimed a rotation that had not begun](bugs/finish-without-rotation.md)
- [The first node refused changes after a join through another node](bugs/first-node-missed-a-join.md)
- [A machine that did not open at the first start after an upgrade cost its vote](bugs/first-open-after-upgrade.md)
- [Tickets and imports of the first release](bugs/first-release-tickets-and-imports.md)
- [A timeout of its first write ended a continuous backup](bugs/first-write-of-a-continuous-backup.md)
- [A truncated first upload ended a continuous backup](bugs/first-write-truncated-in-transit.md)
- [A continuous backup joined two logs](bugs/follower-after-file-copy.md)
- [A follower with much less memory than its leaders lags (open)](bugs/follower-with-less-memory-lags.md)
- [Another cluster's cache replaced the topology](bugs/foreign-topology-cache.md)
- [A join token that the cluster had forgotten admitted nodes](bugs/forgotten-join-token.md)
- [A frame that was lost as a partition healed made a call wait 5 s](bugs/frames-lost-at-heal.md)
- [freeze gave up after 30 s](bugs/freeze-command-timeout.md)
- [Small differences between the ledger and its documents](bugs/frozen-actor.md)
- [A frozen gRPC client kept the response budget of its credential](bugs/frozen-grpc-client.md)
- [Frozen clients kept the response budget, and a slow one was disconnected](bugs/frozen-json-client-and-slow-readers.md)
- [A full disk with the longest log](bugs/full-disk-with-the-longest-log.md)
- [Full disks kept the history that the archive had](bugs/full-disks-kept-archived-history.md)
- [Full send buffers hid the progress of HTTP and gRPC readers](bugs/full-send-buffers-hid-slow-readers.md)
- [A future-dated request in an unrepaired gap executed twice](bugs/future-request-id-in-a-gap.md)
- [A repeat of a future-dated request ID blocked its shard](bugs/future-request-ids.md)
- [Each Open forgot the gap of an index](bugs/gap-forgotten-at-each-open.md)
- [An idle channel handed an action to a shard that was long lost](bugs/handoff-to-lost-shard.md)
- [A history's branches decide a fork](bugs/history-branches.md)
- [A host name was unusable while its first node was cut off](bugs/host-name-with-refusing-address.md)
- [Only the first IP address of a host name was tried](bugs/host-name-with-unreachable-address.md)
- [Unreachable IPv6 addresses delayed IPv4 beyond the timeout](bugs/host-name-with-unreachable-ipv6.md)
- [A hung archive directory was never reported](bugs/hung-archive.md)
- [One hung credential_process stopped the archive and the backup](bugs/hung-credential-process.md)
- [A hung disk stopped revocations, the status and the controller](bugs/hung-disk-stopped-the-agent.md)
- [A query of a hung share kept a node from stopping](bugs/hung-share-blocked-a-stop.md)
- [Idempotency-Key worked neither from a web page nor at Ledger/Call](bugs/idempotency-key-paths.md)
- [An idle early image advanced the topology's version](bugs/idle-image-advanced-the-topology.md)
- [Three wrong answers of import](bugs/import-errors.md)
- [An increment that was lost during a base made that base useless](bugs/increment-lost-during-a-base.md)
- [A merge during the fetch of an index stopped the node](bugs/index-fetch-of-a-closed-log.md)
- [An archived index was replaced by one without its postings](bugs/index-replaced-without-its-postings.md)
- [A restored shard's first snapshot waited 2 s](bugs/initial-snapshot-was-postponed.md)
- [The input of paused gRPC streams had no bound](bugs/input-of-paused-streams.md)
- [`inspect account --limit` did not bound wallets and orders](bugs/inspect-limit.md)
- [An isolated node listed the credentials for a revoked operator](bugs/isolated-node-listed-credentials.md)
- [Reading a job waited for the catalog's shard, and copied the catalog](bugs/job-read-needed-the-catalog.md)
- [Join tokens of an early image hid real changes](bugs/join-tokens-of-an-image-hid-changes.md)
- [An instance's closure answered a service's call](bugs/joined-calls-and-closures.md)
- [Keepalives failed the backup of nodes of an earlier release](bugs/keepalive-to-old-nodes.md)
- [A Kubernetes rollout could stop a pod while another was down](bugs/kubernetes-rollout-ignored-down-pod.md)
- [Over 64 MiB of credentials stopped a cluster, and blocked its restore](bugs/large-credentials-in-one-frame.md)
- [A large import line that the catalog rejected could not be corrected](bugs/large-import-line-rejected-by-catalog.md)
- [Large moves had no memory budget](bugs/large-move-budget.md)
- [A credential's only large move starved](bugs/large-move-starved.md)
- [Large moves through several nodes exceed the memory limit](bugs/large-moves-exceed-memory-limit.md)
- [A large query waited behind its credential's flood](bugs/large-query-behind-its-credential.md)
- [The SDK could not connect with the largest tokens](bugs/large-scope-token-unusable.md)
- [One failed read made a complete backup exit with an error](bugs/last-check-of-a-continuous-backup.md)
- [The last node refused its log to the continuous backup](bugs/last-node-refused-its-log.md)
- [The later of two contract steps gets the code of its own account](bugs/late-contract-step.md)
- [A replica kept archived segments for 45 s (refuted)](bugs/late-deletion-of-archived-segments.md)
- [A read that failed after 30 s was not repeated](bugs/late-failure-was-not-repeated.md)
- [With many shards, actions were handed to a shard that was lost seconds ago](bugs/late-handoff-with-many-shards.md)
- [A congested link into the topology leader made healthy nodes refuse calls](bugs/late-leader-expired-trust.md)
- [A transient read error on all replicas marked them damaged until a restart](bugs/latent-read-error-lasted-until-a-restart.md)
- [Leadership kept returning to a slow disk](bugs/leadership-returned-to-a-slow-disk.md)
- [Leads of the testers of a3c38c8](bugs/leads.md)
- [A learner's image keeps the second history](bugs/learner-image-keeps-second-history.md)
- [One batch of lease commands stopped a shard](bugs/lease-commands-stall-shard.md)
- [Pages with one version showed a state that never existed](bugs/lease-version.md)
- [The test of held frames no longer tested them](bugs/lineage-test-lost-its-property.md)
- [A failed write of `lineages` silenced a node for ever](bugs/lineage-write-error.md)
- [An object that was listed but unreadable stopped the backup and the restore](bugs/listed-but-unreadable-object.md)
- [C++ and C# listings hid a checkout between two pages](bugs/listing-hid-checkout.md)
- [A location without a readable object looks like an outage for ever](bugs/location-without-a-readable-object.md)
- [A locked-out credential counted as valid](bugs/locked-out-credential-counted.md)
- [A logged repeat stopped a node without its archive](bugs/logged-repeat-without-an-archive.md)
- [Repeats of archived `open_session` and freeze requests stalled the shard](bugs/logged-repeats-stall-a-shard.md)
- [The lookup of peers had 2 s for all credentials](bugs/lookup-of-peers-with-many-credentials.md)
- [Repeats of archived requests delayed new actions](bugs/lookups-behind-a-slow-archive.md)
- [Two more lookups confused the results of one request ID](bugs/lookups-of-a-shared-id.md)
- [A lossy link was no longer bypassed](bugs/lossy-link.md)
- [A node whose links all lost packets kept its leaders and clients](bugs/lossy-node.md)
- [A lossy rack with half of the nodes kept its leaders and clients](bugs/lossy-rack.md)
- [Three failures whose logs were lost](bugs/lost-failures.md)
- [A lost segment went unnoticed after a cluster had left its archive](bugs/lost-segment-after-leaving-the-archive.md)
- [A mint quota of 2^53 or more was inexact](bugs/mint-quota-rounding.md)
- [A mint quota allowed twice its amount in a minute](bugs/mint-quota-window.md)
- [A node that missed a rotation's finish never found peers at new addresses](bugs/missed-finish-stranded-node.md)
- [A shard that missed a split never fenced the new shard](bugs/missed-split.md)
- [A missing history directory stopped the node](bugs/missing-history-directory.md)
- [A missing history file passed the scrub and stopped the node](bugs/missing-history-file.md)
- [A missing oldest segment was taken for an archived one](bugs/missing-oldest-segment.md)
- [Mono 6.8 hangs on some returns from Main (no fault of the SDK)](bugs/mono-hangs-at-exit.md)
- [The monotonic clock followed a system clock after the year 2157](bugs/monotonic-clock-after-2157.md)
- [A mount point became the redundant archive](bugs/mount-point-became-the-archive.md)
- [A full, hung or damaged disk blocked moves](bugs/moves-blocked-by-disks.md)
- [Moving all replicas during a store outage left a gap in the backup](bugs/moves-during-a-store-outage.md)
- [A gRPC client that named its codec lost its stream](bugs/named-codec-stream.md)
- [The status said "tolerates -1 more failure(s)"](bugs/negative-failure-count.md)
- [Nodes that joined while the backup was down kept no entries for it](bugs/new-nodes-kept-no-log-for-the-backup.md)
- [Commands never tried the ninth IP address of a host name](bugs/ninth-address.md)
- [Two operators revoked each other](bugs/no-operator-left.md)
- [A stalled listing outlasted an outage, and a slow link failed every restore](bugs/object-store-timeouts.md)
- [A clock or a log index let an obsolete history win](bugs/obsolete-history-won.md)
- [Zero-padded flags were octal](bugs/octal-flags.md)
- [A backup of 57a4dd7e nodes revived a locked-out credential](bugs/old-backup-revives-locked-out-credential.md)
- [An old disk after a promotion lost acknowledged actions](bugs/old-disk-after-promotion.md)
- [Old disks of former voters forked a shard](bugs/old-disks-of-former-voters.md)
- [One start of the previous release destroyed upgraded replicas](bugs/old-release-destroyed-upgraded-replicas.md)
- [One late renewal delayed the expiry of other sessions](bugs/one-late-renewal-delays-expiry.md)
- [One listing without a hold released its parts](bugs/one-listing-released-a-hold.md)
- [One node's monotonic clock moved the time of all nodes](bugs/one-monotonic-clock-moved-all-nodes.md)
- [One read kept thousands of pages in memory](bugs/one-read-loaded-thousands-of-pages.md)
- [Large reads failed behind a one-way firewall rule](bugs/one-way-firewall.md)
- [The default memory limit evicted online players](bugs/online-players-evicted-by-default.md)
- [The only intact replica could not catch up](bugs/only-intact-replica-lagged.md)
- [Opening a replica needed the archive](bugs/open-needs-archive.md)
- [An open without a usable archive stopped the node, or never ended](bugs/open-without-a-usable-archive.md)
- [A rebooted original whose network was late stopped its copy](bugs/original-with-a-late-network.md)
- [A move that waited for a lost shard held a healthy shard's move budget](bugs/outage-held-move-budget.md)
- [A node was ready while its outgoing voter lacked most of its log](bugs/outgoing-voter-was-ready.md)
- [A follower's own checkpoint used the reserve of a full disk](bugs/own-checkpoint-used-the-reserve.md)
- [An issuer could not accept their own exchange, and a closure had an old timestamp](bugs/own-exchange-and-old-closure.md)
- [A page skipped the segments that were copied back](bugs/page-skipped-fetched-segments.md)
- [A page of history skipped records during an outage of the archive](bugs/page-skipped-records-in-an-outage.md)
- [Pages of the history skipped the records of an index that awaited its check](bugs/pages-skipped-an-unchecked-index.md)
- [A restart of the time servers accepted a step of the clocks](bugs/partial-restart-accepted-a-clock-step.md)
- [`status` called a partly sealed cluster sealed](bugs/partial-seal.md)
- [An order with a second lease delayed other makers' settlements](bugs/participant-of-lost-book.md)
- [A partitioned drained node ended the chain after 3 s](bugs/partitioned-drained-node-left-a-gap.md)
- [Each failed manifest left a whole base in the store](bugs/parts-of-a-failed-base.md)
- [A paused backup could stop a shard that was short of memory](bugs/paused-backup-prolonged-memory-pressure.md)
- [A peer accepted the original of a copied node](bugs/peer-accepted-superseded-original.md)
- [An instance's copy joined a service's pending action](bugs/pending-beside-a-stored-result.md)
- [Players' deposits to large offline accounts had no window](bugs/players-deposits-had-no-window.md)
- [The feed accepted a position of an abandoned restore](bugs/position-of-abandoned-restore.md)
- [The feed accepted a position of an unrelated cluster](bugs/position-of-unrelated-cluster.md)
- [Probes kept an unreadable snapshot's upload alive](bugs/probes-kept-a-broken-upload.md)
- [A provenance listed an arrival before its departure](bugs/provenance-arrival-before-departure.md)
- [The order of effects in a provenance record depended on `limit`](bugs/provenance-effect-order.md)
- [The provenance of a large kill never returned a page](bugs/provenance-of-a-large-kill.md)
- [A purchase's provenance scanned the seller's history once for each fill](bugs/provenance-of-busy-seller.md)
- [The provenance named the wrong seller, and one merge twice](bugs/provenance-of-delivered-stacks.md)
- [A provenance linked every input once for each output](bugs/provenance-of-many-outputs.md)
- [A provenance was complete without its import](bugs/provenance-omitted-the-import.md)
- [A provenance page had 28 MB instead of about 1 MiB](bugs/provenance-page-unbounded.md)
- [A proxy's answers were taken for the store's](bugs/proxy-pages-taken-for-the-store.md)
- [A continuous backup could prune the location of another cluster](bugs/prune-of-another-cluster.md)
- [A follower deleted the parts of another's base](bugs/prune-of-running-base.md)
- [Queries of a slow archive delayed those of local history](bugs/queries-behind-a-slow-archive.md)
- [A failed query had no Retry-After](bugs/query-retry-after.md)
- [A query's temporary failure had no retry delay](bugs/query-retry-delay.md)
- [Requests and responses waited longer than documented](bugs/queue-and-linger-times.md)
- [Mints that waited in a queue exceeded a quota](bugs/queued-mints-exceeded-a-quota.md)
- [A mint in a queued large move left the quota's window early](bugs/queued-move-doubles-quota.md)
- [A mint quota counted admissions, not commits](bugs/quota-counted-admissions.md)
- [A wrong rack could not be corrected after a restart of the first node](bugs/rack-correction-was-blocked.md)
- [The loss of a rack during a move](bugs/rack-loss-during-move.md)
- [A read error left eight runs of an index unmerged](bugs/read-error-pinned-index-runs.md)
- [One reader blocked the large queries of other credentials](bugs/reader-starves-large-queries.md)
- [One reader took the response budget, or the queue of a leader](bugs/reader-takes-shared-capacity.md)
- [Reads by item ID stalled a shard](bugs/reads-by-item-id-stalled-a-shard.md)
- [Reads of evicted books stalled a shard](bugs/reads-of-evicted-books-stalled-a-shard.md)
- [Reads showed expired orders while the cluster's time was unknown](bugs/reads-without-the-time.md)
- [A reboot while another of three nodes is down](bugs/reboot-during-an-outage.md)
- [After a reboot, a superseded original stopped its copy](bugs/rebooted-original-evicted-its-copy.md)
- [A rebuild after a split filled the disk](bugs/rebuild-after-split.md)
- [A rebuild filled the disk and never ended](bugs/rebuild-fills-disk.md)
- [A rebuilt leader refused all random request IDs in an outage](bugs/rebuilt-leader-refused-random-ids.md)
- [The feed refused a record's position at an earlier restore's cut](bugs/record-at-an-earlier-cut.md)
- [A node that had recovered from packet loss stayed isolated](bugs/recovered-node-stays-isolated.md)
- [Objects that the store refuses to return prevent a new base](bugs/refused-objects-prevent-new-base.md)
- [Base parts in cold storage stopped the retention](bugs/refused-part-stopped-retention.md)
- [`OnRevoked` did not run while reads kept the link busy](bugs/renewal-link-hid-revocation.md)
- [One instance's renewals took all session slots of a leader](bugs/renewals-took-all-session-slots.md)
- [A repair discarded the log that a lagging member needed](bugs/repair-discarded-log.md)
- [A repeated `open_session` omitted an unconfirmed shard](bugs/repeat-omitted-an-unconfirmed-shard.md)
- [One credential's session calls refused the repeated calls of all others](bugs/repeated-session-calls-and-the-total.md)
- [A restore hung on a damaged object of deferred history](bugs/replay-hung-on-damaged-deferred-file.md)
- [A program that followed the SDK's manual looped on code 105](bugs/request-id-conflict-loop.md)
- [Requests were buffered and decoded outside every budget](bugs/request-input-budget.md)
- [History queries delayed actions on nodes with an archive](bugs/request-lookups-behind-history-queries.md)
- [A local node's reserved port was in use](bugs/reserved-port-was-in-use.md)
- [Resolve returned an instance's result to a service](bugs/resolve-of-a-shared-id.md)
- [A response that began during the dial of another node was aborted](bugs/response-began-during-dial.md)
- [A plain restart counted as a reboot](bugs/restart-counted-as-reboot.md)
- [A restarted or cut-off node accepted a revoked token](bugs/restart-forgot-revocation.md)
- [After a restart of all nodes, shards stalled for up to 10 s](bugs/restart-replayed-the-oldest-checkpoint.md)
- [A restarted leader passed no reader to new nodes](bugs/restarted-leader-passed-no-reader.md)
- [An order that expired before a restore defeated its identifier floor and its cut](bugs/restore-and-expired-orders.md)
- [One failed read of the archive ended a restore](bugs/restore-archive-retry.md)
- [`restore` told the operator to keep a redundant archive only for a while](bugs/restore-called-the-archive-temporary.md)
- [After a restore, no credential_id of the history could be resolved](bugs/restore-changed-credential-ids.md)
- [A restore dropped stored entries after a catch-up during an outage](bugs/restore-dropped-waiting-entries.md)
- [A restore could not use an intact base](bugs/restore-from-intact-base.md)
- [A restored cluster refused mints under a quota for two minutes](bugs/restore-inherited-quota-shares.md)
- [One failed listing ended a restore](bugs/restore-listing-retry.md)
- [The commands that `restore` printed lacked the archive](bugs/restore-omits-archive-flags.md)
- [A restore to a time in an outage omitted a credential without a warning](bugs/restore-omitted-a-credential-silently.md)
- [A restore of a continuous backup printed too late a cut](bugs/restore-printed-the-backup-machines-time.md)
- [A restore took an unmounted share for a lost increment](bugs/restore-took-unmounted-share-for-damage.md)
- [A restore called an intact increment missing](bugs/restore-trusted-one-listing.md)
- [A restore issued the credentials of a later time, and dropped a second service credential](bugs/restored-credentials.md)
- [A node that was killed during a restore exited at every start](bugs/restored-node-killed-during-its-copy.md)
- [A restored node exited when it had lost a replica's directory](bugs/restored-replica-without-backup.md)
- [A restored shard acknowledged actions while one replica had its state](bugs/restored-shard-committed-with-one-state.md)
- [A committed move was taken for a refused one](bugs/result-matched-move-refusal.md)
- [A full location never freed itself](bugs/retention-at-a-full-location.md)
- [The retention deleted bases that had been repaired](bugs/retention-deleted-repaired-bases.md)
- [A failed write deleted the last intact base](bugs/retention-left-one-base.md)
- [The retention test waited for a part that could stay in use](bugs/retention-test-awaited-a-shared-part.md)
- [A leader with all its segments logged a retry that stopped its followers](bugs/retry-logged-by-a-leader-with-all-segments.md)
- [A waiting `meridian merge` planned a cancelled merge again](bugs/retry-repeated-a-cancelled-merge.md)
- [`credential revoke` returned before a node had the revocation](bugs/revocation-returned-early.md)
- [revoke-session reported an unknown outcome for a location without sessions](bugs/revocation-without-session.md)
- [A revoked join token got the root keys from a node that was cut off](bugs/revoked-join-token-got-keys.md)
- [A revoked token sent a new request on an open call](bugs/revoked-open-request.md)
- [A rotation's finish stopped a continuous backup](bugs/rotation-stopped-backup.md)
- [An archived index whose catalog was lost could not be rebuilt](bugs/run-without-its-catalog.md)
- [A saturated book delayed the rest of a backlog](bugs/saturated-key-blocked-the-backlog.md)
- [The Go and C++ SDKs crashed if all nodes advertised one address](bugs/sdk-advice-without-another-address.md)
- [The SDK kept a dead connection, or none](bugs/sdk-dead-connection.md)
- [A delayed OpenSession revoked its own instance](bugs/sdk-delayed-open-session.md)
- [Rejected after code 100, or after an instance's closure](bugs/sdk-false-rejection.md)
- [Rejected for a lease that was not granted yet](bugs/sdk-future-epoch.md)
- [Dial over gRPC retried another cluster's certificate](bugs/sdk-grpc-other-cluster.md)
- [Close returned before all handlers had run](bugs/sdk-handlers-after-close.md)
- [No SDK told a game that a rotation had locked it out](bugs/sdk-missed-refusal-after-rotation.md)
- [Rejected for a session that had opened](bugs/sdk-open-session-rejected.md)
- [The SDK replaced an ID that the caller had set](bugs/sdk-replaced-request-id.md)
- [A failed renewal restarted a large request, and a move cut a large response](bugs/sdk-restarted-large-request.md)
- [The SDKs took code 100 on a retry for a rejection](bugs/sdk-retry-rejected-by-another-node.md)
- [Retries for an unavailable shard starved the others](bugs/sdk-retry-starvation.md)
- [A client with short deadlines stayed on a paused node](bugs/sdk-silent-node.md)
- [The SDK's tests depended on the machine's speed](bugs/sdk-tests-depended-on-speed.md)
- [Two timeouts of the SDK that let no call finish](bugs/sdk-timeouts.md)
- [A seal returned while actions were undecided](bugs/seal-with-undecided-actions.md)
- [A sealed continuous backup of a3c38c8 was restored without the warning](bugs/sealed-continuous-backup-without-warning.md)
- [A search by time needed a lost index that the replicas still had](bugs/search-by-time-needed-a-lost-run.md)
- [A leader read an archived record again on its apply queue](bugs/second-read-of-an-archived-request.md)
- [A seed that missed a rotation's finish stranded the cluster](bugs/seed-missed-finish.md)
- [With an open session, a slow large response never arrived](bugs/session-aborted-large-response.md)
- [Sessions expired early, and their timeout had no maximum](bugs/session-timeouts.md)
- [`status --wait` succeeded with a dead replica](bugs/settled-with-a-dead-replica.md)
- [Nodes that advertised one address got no warning](bugs/shared-advertised-address.md)
- [Clients that offer both HTTP versions shared one inner connection](bugs/shared-proxy-connection.md)
- [An instance could use up a service's request ID](bugs/shared-request-ids.md)
- [Draws on one shared stack collapsed if they had an item precondition](bugs/shared-stack-collapse.md)
- [Calls with short timeouts never left a paused node](bugs/short-calls-stayed-on-silent-node.md)
- [A short read of the archive is not damage (refuted)](bugs/short-read-of-the-archive.md)
- [A stopping node gave no reason to feeds and framed connections](bugs/shutdown-reason.md)
- [The console called an unused link used](bugs/sign-in-link-called-used.md)
- [Silent connections kept clients in the kernel's backlog](bugs/silent-connections-delay-accept.md)
- [A drained node that was silent for seconds left a gap in the backup](bugs/silent-drained-node-left-a-gap.md)
- [A hung node hid the shards of a split from the backup](bugs/silent-node-hid-new-shards.md)
- [Silent nodes stalled the backup of healthy shards](bugs/silent-nodes-stall-backup.md)
- [The upgrade of a split cluster took memory cubic in its shards](bugs/slot-maps-at-an-upgrade.md)
- [A damaged replica declined every snapshot whose export was slow](bugs/slow-export-never-repaired.md)
- [A framed client that read slowly was disconnected](bugs/slow-framed-reader.md)
- [A JSON client that read slowly was disconnected](bugs/slow-json-reader.md)
- [Three leads on slow links, slow disks and a warning](bugs/slow-link-leads.md)
- [A node behind a slow link never got credentials in parts](bugs/slow-link-never-got-credentials.md)
- [Slow JSON readers hold their credential's response budget (open)](bugs/slow-readers-hold-response-budget.md)
- [Large moves to a slow shard fail other moves](bugs/slow-shard-holds-move-queue.md)
- [The SDK left a healthy node during a slow upload](bugs/slow-upload.md)
- [Small books were hardly evicted](bugs/small-books-exceed-memory-limit.md)
- [Small deposits or reads took nodes far above the memory limit](bugs/small-requests-exceed-memory-limit.md)
- [Duplicate chunks kept a snapshot from finishing on a slow link](bugs/snapshot-on-a-slow-link.md)
- [split retried a dead node](bugs/split-after-node-loss.md)
- [A split filled every disk of its shard](bugs/split-filled-the-disks.md)
- [A page with split_records exceeded 4 MiB](bugs/split-records-page-size.md)
- [The split of a saturated shard took 13 to 20 s](bugs/split-starved-under-load.md)
- [`SplitShard` waited for ever if its child was merged first](bugs/split-waited-for-a-merged-child.md)
- [Shards whose splits followed a stalled one were not repaired](bugs/splits-behind-a-stalled-one.md)
- [A benchmark read the stages of only some nodes](bugs/stages-of-unlisted-nodes.md)
- [An address that led to another cluster ended a session](bugs/stale-address-ends-session.md)
- [Old clock samples counted as fresh](bugs/stale-clock-samples.md)
- [A stale first part blocked a transfer of credentials](bugs/stale-part-blocked-a-transfer.md)
- [A node with an old topology never fetched a new one](bugs/stale-topology-never-fetched.md)
- [A restore did not skip a base whose part stalled](bugs/stalled-base-part.md)
- [Two stalled replicas blocked the rebuild of a shard](bugs/stalled-rebuilds.md)
- [One undecided action blocked all players of a replaced session](bugs/stalled-revocation.md)
- [A late call replaced the checkpoint of a state export](bugs/state-export-replaced-by-a-late-call.md)
- [Concurrent state exports blocked each other](bugs/state-exports-blocked-each-other.md)
- [`status` blamed the disk for a missing backup or `--archive`](bugs/status-blamed-the-disk.md)
- [`status --wait` succeeded while a node was stopping](bugs/status-ignored-stopping-node.md)
- [A rack name with invalid UTF-8 broke the status](bugs/status-with-invalid-utf8.md)
- [A disk without a free byte failed the stop, and a drain freed no space](bugs/stop-and-drain-on-a-full-disk.md)
- [SIGTERM ended the archive's calls before the handover](bugs/stop-ended-the-archive-early.md)
- [A stop waited for checkpoints on a full disk](bugs/stop-waited-for-a-full-disk.md)
- [A store outage uses up the wait for a silent node](bugs/store-outage-uses-gap-timeout.md)
- [A committed open with notifications was reported as Rejected](bugs/subscribed-open-rejected.md)
- [A peer ignored a superseded lineage if it knew the later one](bugs/superseded-lineage-not-recorded.md)
- [A suspended node kept its share of a mint quota](bugs/suspended-node-kept-its-quota-share.md)
- [A node whose disk had recovered got no replica](bugs/sync-latency-of-an-idle-node.md)
- [The checkpoints after an import delayed the log for seconds](bugs/syncs-queued-ahead-of-the-log.md)
- [Another cluster took a backup's location over during a partial outage](bugs/takeover-during-partial-outage.md)
- [A ticket paid once in each letter case](bugs/ticket-letter-case.md)
- [An earlier release's ticket paid again in its folded spelling](bugs/ticket-of-an-earlier-spelling.md)
- [Two more ways to pay a ticket twice](bugs/ticket-spellings.md)
- [Two tickets in Latin-1 counted as one](bugs/tickets-in-another-encoding.md)
- [Connections without a token stayed, and took the descriptors of storage](bugs/tokenless-connections.md)
- [A caller without a token exhausted the memory](bugs/tokenless-grpc-memory.md)
- [Health watches without a token exhausted the memory](bugs/tokenless-health-watches.md)
- [The status counted a relay whose idle link was cut](bugs/tolerance-counted-a-cut-relay.md)
- [The topology group trusted a checkpoint that was not durable](bugs/topology-checkpoint-not-synced.md)
- [A torn block in a checkpoint destroyed a shard](bugs/torn-checkpoint-blocks.md)
- [Leadership transfers over slow links](bugs/transfers-over-slow-links.md)
- [The follower vouched for a truncated increment](bugs/truncated-increment.md)
- [A truncated location without its newest manifest stopped the backup](bugs/truncated-location-without-newest-manifest.md)
- [Two followers forked one location](bugs/two-followers-fork.md)
- [The TypeScript example did not exit while a node was paused](bugs/typescript-example-exit.md)
- [Calls for an unavailable book or payee starved the retries of others](bugs/unavailable-book-starved-retries.md)
- [Followers copy a leader's damaged memory](bugs/unchecked-deltas.md)
- [An upgrade refused all random request IDs until the archive was confirmed](bugs/unconfirmed-archive-was-never-checked.md)
- [A revocation succeeded before a shard had confirmed it](bugs/unconfirmed-revocation.md)
- [The cluster's time cannot always be decided](bugs/undecided-time.md)
- [Unknown fields of an action were ignored](bugs/unknown-action-fields.md)
- [Unknown fields of session calls, closures and new credentials were ignored](bugs/unknown-fields-of-other-changes.md)
- [A short unmount of its share made the continuous backup delete every earlier base](bugs/unmounted-backup-share.md)
- [A checkout under an unopened session got code 200 until its timeout](bugs/unopened-session.md)
- [Unread feeds held gigabytes](bugs/unread-feed-memory.md)
- [Feeds hold large records outside every budget](bugs/unread-feeds-hold-large-records.md)
- [Unread unary gRPC responses had no bound](bugs/unread-unary-responses.md)
- [One unreadable base left no space for later bases](bugs/unreadable-base-filled-the-location.md)
- [One unreadable table stopped its node, and every later start](bugs/unreadable-file-stopped-every-start.md)
- [Unreadable increments after `--until` delay a restore](bugs/unreadable-increments-delay-restore.md)
- [Unreadable manifests after `--until` delay a restore](bugs/unreadable-manifests-delay-restore.md)
- [Unreadable manifests delay a backup's start](bugs/unreadable-manifests-delay-start.md)
- [An unreadable table stopped the leader that exported a snapshot](bugs/unreadable-table-in-an-export-stopped-the-leader.md)
- [A peer answered a copy before it had saved its lineage](bugs/unsaved-lineage.md)
- [A client that had pinged once got empty batches that it had not asked for](bugs/unsolicited-empty-batches.md)
- [`--until` refused a stored backlog after the loss of the first shard](bugs/until-lost-with-first-leader.md)
- [One node that could not write its topology cache hung a merge](bugs/unwritable-cache-hung-a-merge.md)
- [No error named UTF-16 without a byte order mark](bugs/utf16-without-byte-order-mark.md)
- [Two features of version 6 applied before the switch](bugs/version-6-settings-before-switch.md)
- [The version step of a large topology exceeded a frame](bugs/version-step-exceeded-a-frame.md)
- [A change of the replicas made a shard depend on one site](bugs/voter-sets-that-depend-on-a-site.md)
- [A feed that waited for a permit never raised its timeout](bugs/waiting-feed-never-raised-its-timeout.md)
- [A workload's numbers were misread](bugs/workload-numbers-misread.md)
