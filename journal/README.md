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
- [Replicas execute every entry, and compare digests](replica-digests.md)
- [The cluster's time](cluster-clock.md)
- [The cluster's time is an interval](time-interval.md)
- [Replicas agree on which segments may be missing](archive-manifest.md)
- [Stored enums, unknown values and the first release's data](stored-formats.md)
- [Identifiers and feed positions after a restore](restore-lineage.md)
- [Derived request IDs: closures, tickets and imports](request-ids.md)
- [Fills in the maker's history](settled-orders.md)
- [A resolution names the origin of its action](resolution-origin.md)
- [Tolerated failures with cut links](tolerance-with-cut-links.md)
- [A mint quota for the whole cluster](cluster-mint-quota.md)
- [A log that never blocks](log-queue.md)
- [Tagged sections in a shard's checkpoint](state-sections.md)
- [A session's end is reported only once every shard enforces it](session-fences.md)
- [Every shard enforces a credential's revocation](revocations-in-shards.md)
- [A cluster forms with all its voters](formation.md)

## The network path

- [Twelve machines, with aligned rounds](twelve-machines.md)
- [Slow nodes, failover times and hedged calls](slow-nodes.md)
- [Removing the gateway's hop](routing.md)
- [The time between two rounds on a network](rounds.md)
- [Aligned rounds](aligned-rounds.md)
- [One frame of calls and of replies in a round](merged-frames.md)
- [Early writes by total wait, and the floor of twelve machines](early-writes.md)
- [One frame of calls and of replies in a round](merged-frames.md)
- [One log for each node, and other ways to share a round](shared-log.md)
- [New log segments without zeros](log-segment-allocation.md)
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
- [SDKs for Unreal and Unity](engine-sdks.md)
- [Transport and routing between nodes](transport.md)
- [Many machines](scale.md), and [their runs before the first release](scale-runs.md)
- [Topology: membership, placement and splits](topology.md)

## Speed on one machine

- [What the replaced mechanisms cost at the full rate](cost-of-the-replacements.md)
- [The baseline](baseline.md)
- [What the fixes after a3c38c8 cost](cost-of-the-fixes.md)
- [Speed on the 32-core machine](performance.md)
- [Latency at 60,000 actions/s on 8 cores](latency.md)
- [Stalls and background work](tail-latency.md)
- [From 200,000 to 300,000 actions/s](tail-at-300000.md)
- [Timing an action's stages](stages.md)
- [The slow windows at 240,000 actions/s](slow-windows.md)
- [Collections, and followers that yield to them](collections-and-followers.md)
- [Decoding a request in one pass](request-decoder.md)
- [Hints, and reads that go first](hints.md)
- [Runs of the first release on one machine](first-release-runs.md)
- [Is one machine slower than with the first release?](one-machine-regression.md)
- [Pacing entries, and the cost of each entry](batching.md)
- [The apply path and memory](apply-path.md)
- [What executing an action costs](execution-cost.md)
- [Where the CPU of an action goes, and why it is not 45 µs](cpu-per-action.md)
- [What can leave the apply goroutine](output-stage.md)
- [The cost of a follower](follower-batches.md)
- [Pauses of the apply goroutine](apply-pauses.md)
- [250,000 sells a second on one book](hot-book.md)
- [Which tuning pays by itself?](tuning-alone.md)
- [Followers that execute, or followers that apply the leader's changes](follower-deltas.md)
- [Checkpoints, compactions and the collector under sustained load](background-work.md)
- [Sharing one disk between the log and bulk writes](disk-sharing.md)
- [Starting with a cold page cache](cold-start.md)
- [The paths that the workloads do not stress](other-paths.md)

## Overload and partial failures

- [Clients follow the cluster](client-steering.md)
- [100,000 instances](many-instances.md)
- [One admission controller](admission.md)
- [The oldest request first, or a refusal at once](oldest-first.md)
- [One tree of reservations](reservation-tree.md)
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
- [History on disks of a fixed size](archived-indexes.md)
- [What grows with a shard's age](cost-by-age.md)
- [Three failures whose logs were lost](lost-failures.md)
- [The history of a merged shard](history-predecessors.md)
- [An unmounted share is an outage of the archive](unmounted-archive.md)
- [Request IDs at any age](request-id-lookups.md)
- [Account storage](account-storage.md)
- [A cursor for provenance](provenance.md)
- [One lifecycle for a replica](replica-lifecycle.md)

## The economy

- [Leases and fencing](leases.md)
- [Market escrow and settlement](market-escrow.md)
- [Orders that must not fill: expiry and freeze](expiry-and-freeze.md)
- [Fees per book, fill-or-kill and delivery containers](market-fees-and-delivery.md)
- [Regional markets](regional-markets.md)
- [The contents of traded and checked-out containers](container-contents.md)
- [Operations that compose](composed-operations.md)
- [Shared accounts and contracts](shared-accounts.md)
- [Notifications](notifications.md)
- [Containing a faulty instance or a cheat](containment.md)
- [A catalog of item types and currencies](item-catalog.md)
- [Undoing a faulty build](corrections.md)

## Operations

- [The state at one cut](state-export.md)
- [Placement by load](placement-by-load.md)
- [Sites](sites.md)
- [Merges](merges.md)
- [The pause of a split](split-pause.md)
- [Rotating the authority](authority-rotation.md)
- [Load balancers, proxies and advertised addresses](proxies-and-addresses.md)
- [A one-node ledger for a game's tests](sandbox.md)
- [A consistent cut for backups](backup.md)
- [Continuous backup](continuous-backup.md)
- [A catalog for the continuous backup](backup-catalog.md)
- [Incremental bases](incremental-bases.md)
- [A restore serves before it has the old history](deferred-history.md)
- [Nodes store the positions of a backup's log readers](stored-log-readers.md)
- [Three assumptions about S3](s3-assumptions.md)
- [Rolling upgrades](rolling-upgrades.md)
- [One cluster version for all formats](cluster-version.md)
- [A stopping node hands over, and a started one waits to be ready](handover.md)
- [Nodes at new addresses, and containers](moving-nodes.md)
- [The console: outages, complete lists and supply over time](console.md)
- [Faults at the edges of operation](operating-faults.md)

## Verification

- [The checker](checker.md)
- [Checking rules that the first release did not have](checker-upgrades.md)
- [The deterministic simulator](simulator.md)
- [The load generator](benchmark.md)
- [The final check](final-check.md)

## Bugs

One file for each bug, in the order of their names: who found it, how it showed, its cause, the fix, its cost and its test.

- [The acknowledgement of an unsent message](acknowledgement-of-an-unsent-message.md)
- [No advice when a live node has lost its voter](advice-for-a-lost-voter.md)
- [A retry stopped a cluster that had lost its archive flags](archive-flags-removed.md)
- [A damaged segment replaced the only good copy in the archive](archive-object-overwritten.md)
- [A search by time read the archive page by page](archive-search.md)
- [Reads of several shards never succeeded over slow links](attempts-over-slow-links.md)
- [An address that led to another cluster ended a session](stale-address-ends-session.md)
- [Edited terms delivered a job early](edited-contract-terms.md)
- [A cached test result hid a broken server](cached-process-tests.md)
- [Audits waited for the whole backlog of another credential](audit-queue-without-shares.md)
- [A damaged log record on the leader stopped the continuous backup](backup-and-damaged-log.md)
- [One isolated node stopped every backup](backup-and-isolated-node.md)
- [A backup during a move had no rows](backup-during-a-move.md)
- [A backup lacked the child of a split that the topology group had not recorded](backup-during-unrecorded-split.md)
- [A backup has a credential that was created after its cut](backup-has-a-later-credential.md)
- [During a bucket outage the backup reconnected late to a restarted node](backup-lost-nodes-during-a-store-outage.md)
- [A backup lacked a revocation that preceded its cut](backup-missed-a-revocation.md)
- [A leader's hung read ended a backup, and blocked the next ones](backup-of-a-hung-leader.md)
- [A leader that failed during the cut hung the backup](backup-of-a-stopped-replica.md)
- [A backup copied a damaged file and succeeded](backup-of-damaged-files.md)
- [A backup of nodes of an earlier release claimed to be verified](backup-of-old-nodes.md)
- [A backup took its credentials from a stale node](backup-of-stale-credentials.md)
- [Two continuous backups with the same path released each other's log](backup-reader-id.md)
- [A backup's stream outlived its credential and its client](backup-stream-lifetime.md)
- [One shard without a leader stopped the backup of all](backup-with-leaderless-shard.md)
- [A follower took no base once its configured nodes were gone](base-and-lost-address.md)
- [One blocked account stopped all settlements to its shard](blocked-payees.md)
- [A busy consumer's feed kept its grown timeout](busy-consumer-kept-grown-timeout.md)
- [The frame of calls changed without a new protocol version](call-frame-without-a-version.md)
- [A failed read blocked an account for a whole outage](cancellable-reads.md)
- [Cancelled gRPC calls leaked the response budget](cancelled-calls-leak-budget.md)
- [A catch-up on a nearly full link made calls wait for up to 36 s](catch-up-on-a-full-link.md)
- [Review of the tests that changed after a3c38c8](changed-tests.md)
- [The test of traffic across an upgrade always failed](checker-across-upgrades.md)
- [The checker missed a commit after a service's closure](checker-closure-of-a-shared-id.md)
- [The checker refused a valid rejection](checker-misplaced-arrival.md)
- [The checker ignored lookups by transaction ID, and code 106 of a checkout](checker-lookups-by-id.md)
- [The checker reported a resolved `open_session` as a lost action](checker-resolved-sessions.md)
- [The checker applied `without_session` to an instance](checker-role-of-a-resolution.md)
- [The checker could not read a history across a restore](checker-slices-at-a-restore.md)
- [A client with a session never left a node whose link was slow](client-stayed-on-slow-node.md)
- [The search for a location's cluster ID stopped a running backup](cluster-check-stopped-running-backup.md)
- [The first node created the cluster a second time](cluster-created-twice.md)
- [Manifests in cold storage stop the retention](cold-manifests-stop-retention.md)
- [A refused conditional write discarded a base, or ended the follower](conditional-write-conflicts.md)
- [Consecutive large reads time out if every link is slow (open)](consecutive-large-transfers.md)
- [The console said that a book had never had an order](console-book-without-order.md)
- [The console failed on a closure, or showed a wrong time for it](console-closure-without-time.md)
- [A console test depended on the benchmark's data](console-test-hidden-effect.md)
- [The console's token outlived Sign out](console-token-after-sign-out.md)
- [Wrong answers of the console and the status](console-wrong-answers.md)
- [Contracts that could start but never complete](contract-step-limits.md)
- [Where the documents of a3c38c8 contradicted each other](contradictions-in-the-docs.md)
- [An increment stored during a read outage continued an ended chain](control-increment-continued-ended-chain.md)
- [The largest courier contracts of a3c38c8 could not be accepted](courier-contract-of-earlier-release.md)
- [A courier offer committed although the escrow was outside the credential's scope](courier-offer-scope.md)
- [A courier offer committed although no acceptance could](courier-offer-size.md)
- [Expired credentials filled the table](credential-table-full.md)
- [One credential took all of a leader's slots](credential-took-all-leader-slots.md)
- [One credential took all session slots of a shard](credential-took-all-session-slots.md)
- [The cut of a first release's backup could be too high](cut-of-first-release-backup.md)
- [A leader that was cut off gave code 202 after 2.3 s](cut-off-leader-answers-late.md)
- [A rack that was cut off passed health checks](cut-off-rack-stays-healthy.md)
- [A backup's manifest had no checksum](damaged-backup-manifest.md)
- [Snapshots spread a damaged archive receipt](damaged-receipts.md)
- [The dead target of a drain blocked other rebuilds](dead-drain-target.md)
- [The dead-node timeout, and replica counts two apart](dead-node-timeout-and-balance.md)
- [Each declined handoff leaked an entry](declined-handoff-leak.md)
- [A node behind a congested link accepted a revoked token](delayed-messages-renewed-trust.md)
- [A delayed copy of a revocation ended a later session](delayed-revocation.md)
- [A delayed copy of a request undid a later one](delayed-topology-requests.md)
- [A deleted segment of the write-ahead log stopped the node](deleted-log-segment.md)
- [The descendants of an item named another action's item](descendants-of-a-shared-id.md)
- [Detours turned a short outage into a collapse](detours-under-congestion.md)
- [A disk lost in a cluster's first second](disk-loss-during-formation.md)
- [A disk without a free byte blocked the recovery from a power loss](disk-without-a-free-byte.md)
- [`node drain` ended when the node that it polled died](drain-and-a-dead-node.md)
- [A drain without a target, and a wrong rack](drain-and-wrong-rack.md)
- [Without a leader, the backup did not read a drained node's entries](drained-node-of-a-leaderless-shard.md)
- [A service's retry of an instance's draw committed twice](draw-committed-twice.md)
- [Draws on one wallet that ended unknown](draws-under-overload.md)
- [A dry run accepted compensations that the command refused](dry-run-limits.md)
- [Dry runs accepted three more refused commands](dry-run-of-refused-commands.md)
- [An early image accepted a change after a join token](early-image-accepted-a-change.md)
- [An early image kept the log of its second history](early-image-kept-its-log.md)
- [Early images of two nodes let the first lead alone](early-images-of-two-nodes.md)
- [Queries that missed an acknowledged action](early-replies.md)
- [A follower reported success for an empty location](emptied-backup-location.md)
- [Payables of 0 stopped settlement](empty-payables.md)
- [An empty replica hid the log of a removed one](empty-replica-hid-a-removed-log.md)
- [A scope that allowed contracts also allowed the checkout of their escrow](escrow-in-scope.md)
- [An exchange near the item limit could be offered, but not accepted](exchange-item-limit.md)
- [One stack served two requests of an exchange](exchange-repeated-stack.md)
- [An exchange took what was inside a requested stack](exchange-takes-cargo.md)
- [Queries ran on after their deadline](expired-queries.md)
- [An expired token opened a stream while the cluster's time was unknown](expired-token-after-restart.md)
- [A resumed export erased a truncated archive](export-erased-a-truncated-archive.md)
- [A resumed export erased a file that was no export](export-erased-an-archive.md)
- [A refused export did not name the cut of a restore](export-refusal-omitted-the-cut.md)
- [A resumed export judged a file by its appearance](export-resume-asks-the-cluster.md)
- [A resumed export erased text that had been added to the file](export-resume-erased-added-text.md)
- [A following export waited for a timestamp in the future](export-resume-future-timestamp.md)
- [A resumed export refused damage in its last synced page](export-resume-last-synced-page.md)
- [A resumed export was slow on, or refused, its own damage](export-resume-refused-own-damage.md)
- [A resumed export refused a large file whose JSON had spaces](export-resume-refused-white-space.md)
- [Resuming an export](export-resume.md)
- [A resumed export truncated a large archive](export-truncated-a-large-archive.md)
- [A failed fsync of `topology` or `lineages` was only logged](failed-fsync-of-node-files.md)
- [The log replayed a frame whose sync had failed](failed-sync-left-clean-pages.md)
- [A replica gave up its vote at the first bad byte](failed-machines.md)
- [One failed manifest left a bucket no space for later bases](failed-manifest-filled-a-bucket.md)
- [A damaged replica released the entries that the only intact one needed](failed-replica-released-its-log.md)
- [Failed syncs of a snapshot and of a receipt were only logged](failed-storage-syncs.md)
- [An undecided settlement hid a fee from `list_orders` after an upgrade](fee-behind-an-undecided-settlement.md)
- [`list_orders` omitted the first fee of an earlier release's schedule](fee-books-after-upgrade.md)
- [With many shards, `list_orders` failed for minutes after an upgrade](fee-books-of-many-shards.md)
- [`list_orders` omitted a fee recipient's payable](fee-recipients-payable.md)
- [After the upgrade, a retry of `set_book_fees` got code 105](fee-schedule-fingerprint.md)
- [A feed stalled silently after its nodes were replaced](feed-after-node-replacement.md)
- [A feed behind a load balancer failed after one lost connection](feed-behind-load-balancer.md)
- [The feed spent its retries on unreachable addresses](feed-connect-timeout.md)
- [The SDK's feed kept its grown timeout](feed-kept-grown-timeout.md)
- [The feed could not pass records that compress well](feed-of-compressible-records.md)
- [The SDK's feed repeated a failure for ever, and knew only leaders](feed-retries-without-progress.md)
- [The feed repeated calls that could not succeed, and waited without end](feed-timeouts.md)
- [Files that a command reported as written](files-after-power-loss.md)
- [The first node refused changes after a join through another node](first-node-missed-a-join.md)
- [A machine that did not open at the first start after an upgrade cost its vote](first-open-after-upgrade.md)
- [Tickets and imports of the first release](first-release-tickets-and-imports.md)
- [A timeout of its first write ended a continuous backup](first-write-of-a-continuous-backup.md)
- [A truncated first upload ended a continuous backup](first-write-truncated-in-transit.md)
- [A continuous backup joined two logs](follower-after-file-copy.md)
- [Another cluster's cache replaced the topology](foreign-topology-cache.md)
- [A frame that was lost as a partition healed made a call wait 5 s](frames-lost-at-heal.md)
- [freeze gave up after 30 s](freeze-command-timeout.md)
- [Small differences between the ledger and its documents](frozen-actor.md)
- [A frozen gRPC client kept the response budget of its credential](frozen-grpc-client.md)
- [Frozen clients kept the response budget, and a slow one was disconnected](frozen-json-client-and-slow-readers.md)
- [A full disk with the longest log](full-disk-with-the-longest-log.md)
- [Full send buffers hid the progress of HTTP and gRPC readers](full-send-buffers-hid-slow-readers.md)
- [A repeat of a future-dated request ID blocked its shard](future-request-ids.md)
- [An idle channel handed an action to a shard that was long lost](handoff-to-lost-shard.md)
- [A host name was unusable while its first node was cut off](host-name-with-refusing-address.md)
- [Only the first IP address of a host name was tried](host-name-with-unreachable-address.md)
- [Unreachable IPv6 addresses delayed IPv4 beyond the timeout](host-name-with-unreachable-ipv6.md)
- [A hung archive directory was never reported](hung-archive.md)
- [A hung disk stopped revocations, the status and the controller](hung-disk-stopped-the-agent.md)
- [Idempotency-Key worked neither from a web page nor at Ledger/Call](idempotency-key-paths.md)
- [An idle early image advanced the topology's version](idle-image-advanced-the-topology.md)
- [Three wrong answers of import](import-errors.md)
- [An increment that was lost during a base made that base useless](increment-lost-during-a-base.md)
- [A restored shard's first snapshot waited 2 s](initial-snapshot-was-postponed.md)
- [The input of paused gRPC streams had no bound](input-of-paused-streams.md)
- [`inspect account --limit` did not bound wallets and orders](inspect-limit.md)
- [An isolated node listed the credentials for a revoked operator](isolated-node-listed-credentials.md)
- [Join tokens of an early image hid real changes](join-tokens-of-an-image-hid-changes.md)
- [An instance's closure answered a service's call](joined-calls-and-closures.md)
- [Keepalives failed the backup of nodes of an earlier release](keepalive-to-old-nodes.md)
- [Large moves had no memory budget](large-move-budget.md)
- [A credential's only large move starved](large-move-starved.md)
- [Large moves through several nodes exceed the memory limit](large-moves-exceed-memory-limit.md)
- [The SDK could not connect with the largest tokens](large-scope-token-unusable.md)
- [One failed read made a complete backup exit with an error](last-check-of-a-continuous-backup.md)
- [The last node refused its log to the continuous backup](last-node-refused-its-log.md)
- [The later of two contract steps gets the code of its own account (open)](late-contract-step.md)
- [A replica kept archived segments for 45 s (refuted)](late-deletion-of-archived-segments.md)
- [A read that failed after 30 s was not repeated](late-failure-was-not-repeated.md)
- [With many shards, actions were handed to a shard that was lost seconds ago](late-handoff-with-many-shards.md)
- [A congested link into the topology leader made healthy nodes refuse calls](late-leader-expired-trust.md)
- [Leadership kept returning to a slow disk](leadership-returned-to-a-slow-disk.md)
- [Leads of the testers of a3c38c8](leads.md)
- [A learner's image keeps the second history](learner-image-keeps-second-history.md)
- [Pages with one version showed a state that never existed](lease-version.md)
- [An object that was listed but unreadable stopped the backup and the restore](listed-but-unreadable-object.md)
- [A location without a readable object looks like an outage for ever (open)](location-without-a-readable-object.md)
- [A logged repeat stopped a node without its archive](logged-repeat-without-an-archive.md)
- [Repeats of archived `open_session` and freeze requests stalled the shard](logged-repeats-stall-a-shard.md)
- [Repeats of archived requests delayed new actions](lookups-behind-a-slow-archive.md)
- [Two more lookups confused the results of one request ID](lookups-of-a-shared-id.md)
- [A lossy link was no longer bypassed](lossy-link.md)
- [A node whose links all lost packets kept its leaders and clients](lossy-node.md)
- [A lossy rack with half of the nodes kept its leaders and clients](lossy-rack.md)
- [A mint quota of 2^53 or more was inexact](mint-quota-rounding.md)
- [A mint quota allowed twice its amount in a minute](mint-quota-window.md)
- [A shard that missed a split never fenced the new shard](missed-split.md)
- [A missing history directory stopped the node](missing-history-directory.md)
- [A missing history file passed the scrub and stopped the node](missing-history-file.md)
- [A missing oldest segment was taken for an archived one](missing-oldest-segment.md)
- [The monotonic clock followed a system clock after the year 2157](monotonic-clock-after-2157.md)
- [A full, hung or damaged disk blocked moves](moves-blocked-by-disks.md)
- [Moving all replicas during a store outage left a gap in the backup](moves-during-a-store-outage.md)
- [A gRPC client that named its codec lost its stream](named-codec-stream.md)
- [The status said "tolerates -1 more failure(s)"](negative-failure-count.md)
- [Nodes that joined while the backup was down kept no entries for it](new-nodes-kept-no-log-for-the-backup.md)
- [Commands never tried the ninth IP address of a host name](ninth-address.md)
- [Two operators revoked each other](no-operator-left.md)
- [A stalled listing outlasted an outage, and a slow link failed every restore](object-store-timeouts.md)
- [Zero-padded flags were octal](octal-flags.md)
- [One start of the previous release destroyed upgraded replicas](old-release-destroyed-upgraded-replicas.md)
- [Large reads failed behind a one-way firewall rule](one-way-firewall.md)
- [The only intact replica could not catch up](only-intact-replica-lagged.md)
- [Opening a replica needed the archive](open-needs-archive.md)
- [An open without a usable archive stopped the node, or never ended](open-without-a-usable-archive.md)
- [A rebooted original whose network was late stopped its copy](original-with-a-late-network.md)
- [A move that waited for a lost shard held a healthy shard's move budget](outage-held-move-budget.md)
- [`status` called a partly sealed cluster sealed](partial-seal.md)
- [An order with a second lease delayed other makers' settlements](participant-of-lost-book.md)
- [A partitioned drained node ended the chain after 3 s](partitioned-drained-node-left-a-gap.md)
- [Each failed manifest left a whole base in the store](parts-of-a-failed-base.md)
- [A peer accepted the original of a copied node](peer-accepted-superseded-original.md)
- [An instance's copy joined a service's pending action](pending-beside-a-stored-result.md)
- [The feed accepted a position of an abandoned restore](position-of-abandoned-restore.md)
- [The feed accepted a position of an unrelated cluster](position-of-unrelated-cluster.md)
- [Probes kept an unreadable snapshot's upload alive](probes-kept-a-broken-upload.md)
- [A provenance listed an arrival before its departure](provenance-arrival-before-departure.md)
- [The order of effects in a provenance record depended on `limit`](provenance-effect-order.md)
- [The provenance of a large kill never returned a page](provenance-of-a-large-kill.md)
- [A purchase's provenance scanned the seller's history once for each fill](provenance-of-busy-seller.md)
- [The provenance named the wrong seller, and one merge twice](provenance-of-delivered-stacks.md)
- [A provenance linked every input once for each output](provenance-of-many-outputs.md)
- [A provenance page had 28 MB instead of about 1 MiB](provenance-page-unbounded.md)
- [A continuous backup could prune the location of another cluster](prune-of-another-cluster.md)
- [A follower deleted the parts of another's base](prune-of-running-base.md)
- [Queries of a slow archive delayed those of local history](queries-behind-a-slow-archive.md)
- [A failed query had no Retry-After](query-retry-after.md)
- [A query's temporary failure had no retry delay](query-retry-delay.md)
- [Requests and responses waited longer than documented](queue-and-linger-times.md)
- [Mints that waited in a queue exceeded a quota](queued-mints-exceeded-a-quota.md)
- [A mint in a queued large move left the quota's window early](queued-move-doubles-quota.md)
- [A wrong rack could not be corrected after a restart of the first node](rack-correction-was-blocked.md)
- [The loss of a rack during a move](rack-loss-during-move.md)
- [An old disk after a promotion lost acknowledged actions](old-disk-after-promotion.md)
- [Old disks of former voters forked a shard](old-disks-of-former-voters.md)
- [A history's branches decide a fork](history-branches.md)
- [One reader blocked the large queries of other credentials](reader-starves-large-queries.md)
- [One reader took the response budget, or the queue of a leader](reader-takes-shared-capacity.md)
- [Reads showed expired orders while the cluster's time was unknown](reads-without-the-time.md)
- [A reboot while another of three nodes is down](reboot-during-an-outage.md)
- [After a reboot, a superseded original stopped its copy](rebooted-original-evicted-its-copy.md)
- [A rebuild after a split filled the disk](rebuild-after-split.md)
- [A rebuild filled the disk and never ended](rebuild-fills-disk.md)
- [The feed refused a record's position at an earlier restore's cut](record-at-an-earlier-cut.md)
- [A node that had recovered from packet loss stayed isolated](recovered-node-stays-isolated.md)
- [Objects that the store refuses to return prevent a new base](refused-objects-prevent-new-base.md)
- [Base parts in cold storage stopped the retention](refused-part-stopped-retention.md)
- [`OnRevoked` did not run while reads kept the link busy](renewal-link-hid-revocation.md)
- [One instance's renewals took all session slots of a leader](renewals-took-all-session-slots.md)
- [A repair discarded the log that a lagging member needed](repair-discarded-log.md)
- [A repeated `open_session` omitted an unconfirmed shard](repeat-omitted-an-unconfirmed-shard.md)
- [One credential's session calls refused the repeated calls of all others](repeated-session-calls-and-the-total.md)
- [A program that followed the SDK's manual looped on code 105](request-id-conflict-loop.md)
- [Requests were buffered and decoded outside every budget](request-input-budget.md)
- [History queries delayed actions on nodes with an archive](request-lookups-behind-history-queries.md)
- [Resolve returned an instance's result to a service](resolve-of-a-shared-id.md)
- [A plain restart counted as a reboot](restart-counted-as-reboot.md)
- [A restarted or cut-off node accepted a revoked token](restart-forgot-revocation.md)
- [A restarted leader passed no reader to new nodes](restarted-leader-passed-no-reader.md)
- [An order that expired before a restore defeated its identifier floor and its cut](restore-and-expired-orders.md)
- [One failed read of the archive ended a restore](restore-archive-retry.md)
- [A restore dropped stored entries after a catch-up during an outage](restore-dropped-waiting-entries.md)
- [A restore could not use an intact base](restore-from-intact-base.md)
- [One failed listing ended a restore](restore-listing-retry.md)
- [The commands that `restore` printed lacked the archive](restore-omits-archive-flags.md)
- [A restore of a continuous backup printed too late a cut](restore-printed-the-backup-machines-time.md)
- [A restore issued the credentials of a later time, and dropped a second service credential](restored-credentials.md)
- [A node that was killed during a restore exited at every start](restored-node-killed-during-its-copy.md)
- [A restored node exited when it had lost a replica's directory](restored-replica-without-backup.md)
- [A restored shard acknowledged actions while one replica had its state](restored-shard-committed-with-one-state.md)
- [A committed move was taken for a refused one](result-matched-move-refusal.md)
- [A full location never freed itself](retention-at-a-full-location.md)
- [A failed write deleted the last intact base](retention-left-one-base.md)
- [A leader with all its segments logged a retry that stopped its followers](retry-logged-by-a-leader-with-all-segments.md)
- [`credential revoke` returned before a node had the revocation](revocation-returned-early.md)
- [revoke-session reported an unknown outcome for a location without sessions](revocation-without-session.md)
- [A revoked token sent a new request on an open call](revoked-open-request.md)
- [The SDK kept a dead connection, or none](sdk-dead-connection.md)
- [A delayed OpenSession revoked its own instance](sdk-delayed-open-session.md)
- [Rejected after code 100, or after an instance's closure](sdk-false-rejection.md)
- [Rejected for a lease that was not granted yet](sdk-future-epoch.md)
- [Dial over gRPC retried another cluster's certificate](sdk-grpc-other-cluster.md)
- [Close returned before all handlers had run](sdk-handlers-after-close.md)
- [Rejected for a session that had opened](sdk-open-session-rejected.md)
- [The SDK replaced an ID that the caller had set](sdk-replaced-request-id.md)
- [Retries for an unavailable shard starved the others](sdk-retry-starvation.md)
- [A client with short deadlines stayed on a paused node](sdk-silent-node.md)
- [Two timeouts of the SDK that let no call finish](sdk-timeouts.md)
- [A seal returned while actions were undecided](seal-with-undecided-actions.md)
- [A sealed continuous backup of a3c38c8 was restored without the warning](sealed-continuous-backup-without-warning.md)
- [A leader read an archived record again on its apply queue](second-read-of-an-archived-request.md)
- [With an open session, a slow large response never arrived](session-aborted-large-response.md)
- [Sessions expired early, and their timeout had no maximum](session-timeouts.md)
- [`status --wait` succeeded with a dead replica](settled-with-a-dead-replica.md)
- [Clients that offer both HTTP versions shared one inner connection](shared-proxy-connection.md)
- [An instance could use up a service's request ID](shared-request-ids.md)
- [Draws on one shared stack collapsed if they had an item precondition](shared-stack-collapse.md)
- [A short read of the archive is not damage (refuted)](short-read-of-the-archive.md)
- [A stopping node gave no reason to feeds and framed connections](shutdown-reason.md)
- [The console called an unused link used](sign-in-link-called-used.md)
- [Silent connections kept clients in the kernel's backlog](silent-connections-delay-accept.md)
- [A drained node that was silent for seconds left a gap in the backup](silent-drained-node-left-a-gap.md)
- [Silent nodes stalled the backup of healthy shards](silent-nodes-stall-backup.md)
- [The upgrade of a split cluster took memory cubic in its shards](slot-maps-at-an-upgrade.md)
- [A framed client that read slowly was disconnected](slow-framed-reader.md)
- [A JSON client that read slowly was disconnected](slow-json-reader.md)
- [Three leads on slow links, slow disks and a warning](slow-link-leads.md)
- [Slow JSON readers hold their credential's response budget (open)](slow-readers-hold-response-budget.md)
- [Large moves to a slow shard fail other moves](slow-shard-holds-move-queue.md)
- [The SDK left a healthy node during a slow upload](slow-upload.md)
- [Duplicate chunks kept a snapshot from finishing on a slow link](snapshot-on-a-slow-link.md)
- [split retried a dead node](split-after-node-loss.md)
- [A page with split_records exceeded 4 MiB](split-records-page-size.md)
- [Old clock samples counted as fresh](stale-clock-samples.md)
- [A node with an old topology never fetched a new one](stale-topology-never-fetched.md)
- [A restore did not skip a base whose part stalled](stalled-base-part.md)
- [Two stalled replicas blocked the rebuild of a shard](stalled-rebuilds.md)
- [One undecided action blocked all players of a replaced session](stalled-revocation.md)
- [`status` blamed the disk for a missing backup or `--archive`](status-blamed-the-disk.md)
- [A rack name with invalid UTF-8 broke the status](status-with-invalid-utf8.md)
- [A disk without a free byte failed the stop, and a drain freed no space](stop-and-drain-on-a-full-disk.md)
- [A store outage uses up the wait for a silent node](store-outage-uses-gap-timeout.md)
- [A peer ignored a superseded lineage if it knew the later one](superseded-lineage-not-recorded.md)
- [A peer answered a copy before it had saved its lineage](unsaved-lineage.md)
- [A node whose disk had recovered got no replica](sync-latency-of-an-idle-node.md)
- [Another cluster took a backup's location over during a partial outage](takeover-during-partial-outage.md)
- [A ticket paid once in each letter case](ticket-letter-case.md)
- [An earlier release's ticket paid again in its folded spelling](ticket-of-an-earlier-spelling.md)
- [Two more ways to pay a ticket twice](ticket-spellings.md)
- [Two tickets in Latin-1 counted as one](tickets-in-another-encoding.md)
- [Connections without a token stayed, and took the descriptors of storage](tokenless-connections.md)
- [A caller without a token exhausted the memory](tokenless-grpc-memory.md)
- [Health watches without a token exhausted the memory](tokenless-health-watches.md)
- [The topology group trusted a checkpoint that was not durable](topology-checkpoint-not-synced.md)
- [A torn block in a checkpoint destroyed a shard](torn-checkpoint-blocks.md)
- [Leadership transfers over slow links](transfers-over-slow-links.md)
- [The follower vouched for a truncated increment](truncated-increment.md)
- [A truncated location without its newest manifest stopped the backup](truncated-location-without-newest-manifest.md)
- [Two followers forked one location](two-followers-fork.md)
- [The TypeScript example did not exit while a node was paused](typescript-example-exit.md)
- [Followers copy a leader's damaged memory](unchecked-deltas.md)
- [A revocation succeeded before a shard had confirmed it](unconfirmed-revocation.md)
- [The cluster's time cannot always be decided](undecided-time.md)
- [Unknown fields of an action were ignored](unknown-action-fields.md)
- [Unknown fields of session calls, closures and new credentials were ignored](unknown-fields-of-other-changes.md)
- [A checkout under an unopened session got code 200 until its timeout](unopened-session.md)
- [Unread feeds held gigabytes](unread-feed-memory.md)
- [Feeds hold large records outside every budget](unread-feeds-hold-large-records.md)
- [Unread unary gRPC responses had no bound](unread-unary-responses.md)
- [One unreadable base left no space for later bases](unreadable-base-filled-the-location.md)
- [Unreadable increments after `--until` delay a restore](unreadable-increments-delay-restore.md)
- [Unreadable manifests after `--until` delay a restore](unreadable-manifests-delay-restore.md)
- [Unreadable manifests delay a backup's start](unreadable-manifests-delay-start.md)
- [A client that had pinged once got empty batches that it had not asked for](unsolicited-empty-batches.md)
- [`--until` refused a stored backlog after the loss of the first shard](until-lost-with-first-leader.md)
- [The version step of a large topology exceeded a frame](version-step-exceeded-a-frame.md)
- [A feed that waited for a permit never raised its timeout](waiting-feed-never-raised-its-timeout.md)
