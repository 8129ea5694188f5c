# Each mutation replaces the one occurrence of `original` in `file` with `mutated`, in a temporary copy.
# A bug that seeds seldom reach also names a `test` in the package of its file or in `test_package`, for `mutate --use-tests`.
- name: acknowledge-before-fsync
  expected_violation: "has lost synced log frames"
  target: ledger
  file: internal/storage/wal/log.go
  original: "if err := l.file.SyncData(); err != nil {"
  mutated: "file := l.file; l.writeQueue.PostAfter(20_000_000, func() { if file == l.file { _ = file.SyncData() } }); if err := error(nil); err != nil {"
- name: skip-fence-on-mint
  expected_violation: "checker: fencing"
  target: ledger
  file: internal/ledger/economy/lease.go
  original: "if named.Epoch == 0 || !v.economy.isLocal(named.Account) {"
  mutated: "if named.Epoch == 0 || !v.economy.isLocal(named.Account) || string(c.Kind) == \"loot\" {"
- name: read-without-read-index
  expected_violation: "checker: real-time-order"
  target: ledger
  file: internal/cluster/shardserver/proposer.go
  original: "p.server.group.ConfirmLeadership(leadership, func(confirmed bool) { p.server.serveReads(leadership, confirmed) })"
  mutated: "p.server.queue.Post(func() { p.server.serveReads(leadership, true) })"
- name: wiped-replica-votes
  expected_violation: "another replica applied"
  target: replica
  file: internal/cluster/replica/loop.go
  original: "case m.kind == messageInvite:"
  mutated: |-
    case g == nil && m.kind == messageRaft && m.raft.GetType() == raftpb.MsgPreVote && !h.changingGroups[m.group] && m.raft.GetTerm() > 2:
      h.createReplica(m.group, descriptor{replica: m.to}, func(*group) {})
    case m.kind == messageInvite:
- name: trust-disk-after-reboot
  expected_violation: "another replica applied"
  target: replica
  file: internal/cluster/replica/open.go
  original: "stored.isSuspect = stored.isSuspect || h.start.previous == Position{}"
  mutated: ""
- name: vote-below-floor
  expected_violation: "another replica applied"
  target: replica
  file: internal/cluster/replica/recovery.go
  original: "getLaterEntry(g.floor, r.highestEntry)"
  mutated: "entryID{}"
- name: promote-before-removal
  expected_violation: "a voter set has"
  target: replica
  file: internal/cluster/replica/membership.go
  original: "addChanges(raftpb.ConfChangeRemoveNode, subtractIDs(g.configuration.voters, voters))"
  mutated: |-
    if len(change.Changes) == 0 {
      addChanges(raftpb.ConfChangeRemoveNode, subtractIDs(g.configuration.voters, voters))
    }
- name: change-one-voter-directly
  expected_violation: "another replica applied"
  target: replica
  file: internal/cluster/replica/membership.go
  original: |-
    g.submitChange(change)
    }

    // listDirectPromotions returns the learners that an entry after the configuration makes voters without a joint
    // configuration. Only the logs of earlier releases have such entries.
    func (g *group) listDirectPromotions() (promoted []ID) {
  mutated: |-
    if len(change.Changes) == 1 {
      change.Transition = nil
    }
    g.submitChange(change)
    }

    func (g *group) listDirectPromotions() (promoted []ID) {
    if true {
      return nil
    }
- name: skip-history-fsync
  expected_violation: "liveness"
  target: ledger
  file: internal/storage/history/segment_writer.go
  original: "return w.file.SyncData()"
  mutated: "return nil"
- name: skip-request-id-check
  expected_violation: "two results"
  target: ledger
  file: internal/ledger/shard/requests.go
  original: "record := r.findStoredResult(c)"
  mutated: "var record *meridianv1.TransactionRecord"
- name: checkpoint-omits-wait-mark
  expected_violation: "has digest"
  target: ledger
  file: internal/ledger/shard/checkpoint.go
  original: "if reader.Len() > 0 && reader.Bool() {"
  mutated: "if false {"
- name: coordinator-cancels-queued-decision
  expected_violation: "conserv"
  target: ledger
  file: internal/ledger/shard/contention.go
  original: "f.participants, f.voteCount = f.participants[:0], 0"
  mutated: "f.participants, f.voteCount = f.participants[:0], 0; defer t.abortTransaction(f, 0, newUnavailableError(\"cancelled\"))"
- name: handed-off-read-holds-nothing
  expected_violation: "order"
  target: ledger
  file: internal/ledger/economy/evaluate.go
  original: "if local.account.holds.hasAny(holdsRead | holdsExclusive) {"
  mutated: "if local.account.holds.hasAny(holdsExclusive) {"
- name: kept-view-of-another-read
  expected_violation: "checker"
  target: ledger
  file: internal/cluster/shardserver/kept_views.go
  original: "view, found := kept.byKey[key]"
  mutated: "view, found := kept.byKey[key]; for other, kept := range kept.byKey { if other.Account == key.Account && kept.deadline < view.deadline { view = kept } }"
- name: forget-rejection
  expected_violation: "two results"
  target: ledger
  file: internal/ledger/shard/coordinator.go
  original: "t.requests.storeRejection(&f.command, f.id, timestamp, refusal)"
  mutated: ""
- name: deliver-duplicate-message
  expected_violation: "has digest"
  target: ledger
  file: internal/ledger/channel/channel.go
  original: "if number == p.received+1 {"
  mutated: "if number == p.received { deliver(p.shard, message) } else if number == p.received+1 {"
- name: cancel-after-handoff
  expected_violation: "not conserved"
  target: ledger
  file: internal/ledger/shard/requests.go
  original: "attempt.handedOff || attempt.command.IsExemptFrom(closure)"
  mutated: "attempt.command.IsExemptFrom(closure)"
- name: settle-twice
  expected_violation: "settlement"
  target: ledger
  file: internal/ledger/shard/settlement.go
  original: "s.settling[destination] = struct{}{}"
  mutated: ""
- name: read-past-reservation
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/read.go
  original: "if a.isReadBlocked(operation) {"
  mutated: "if false {"
- name: contents-version-skips-ancestors
  expected_violation: "with different contents"
  target: ledger
  file: internal/ledger/economy/contents_version.go
  original: "containerID = owner.mustFindItem(containerID).Key().Low"
  mutated: "containerID = 0"
- name: container-does-not-check-out-contents
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/item_rows.go
  original: "owner.isContainerCheckedOut(item.Container)"
  mutated: "owner.isContainerCheckedOut(0)"
- name: commit-below-votes
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/shard/messages.go
  original: "s.clock.Observe(timestamp)"
  mutated: "if kind != messageVoteYes && kind != messageProposal { s.clock.Observe(timestamp) }"
- name: revoke-without-draining
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/fence.go
  original: "if entry.incarnation <= changed.draining {"
  mutated: "if entry.incarnation == 0 {"
- name: batch-confirms-draining-fence
  expected_violation: "after its session was revoked"
  test: TestRevocationDrainsVotedFragments
  target: ledger
  file: internal/ledger/shard/fence_batches.go
  original: "m.pending = append(m.pending, fence)"
  mutated: "m.pending, confirmed = append(m.pending, fence), append(confirmed, fence)"
- name: checkpoint-omits-unsent-fences
  expected_violation: "has digest"
  test: TestUnsentFenceIsNotReportedAndSurvivesARestart
  target: ledger
  file: internal/ledger/shard/fence_batches.go
  original: "b.unsentLocations = append(b.unsentLocations, reader.Uint())"
  mutated: "reader.Uint()"
- name: open-succeeds-before-its-fence
  expected_violation: "without accept_partial_fence"
  target: ledger
  file: internal/ledger/shard/session_calls.go
  original: "isPartialOpen := isLive && call.acceptsPartialFence;"
  mutated: "isPartialOpen := isLive;"
- name: session-reported-revoked-before-its-fence
  expected_violation: "after its session was revoked"
  target: ledger
  file: internal/ledger/shard/session_calls.go
  original: "if added := (sessionWaiter{"
  mutated: "if call.commandType == command.TypeRenewSession { state = nil }; if added := (sessionWaiter{"
- name: checkpoint-omits-fenced-incarnation
  expected_violation: "has digest"
  target: ledger
  file: internal/ledger/shard/session_table.go
  original: "state.fenced, state.isOpening = reader.Uint(), reader.Bool()"
  mutated: "_, state.isOpening = reader.Uint(), reader.Bool()"
- name: read-ignores-revoked-credential
  expected_violation: "a revoked credential is accepted"
  target: ledger
  file: internal/cluster/shardserver/reads.go
  original: "case s.shard.IsCredentialRevoked(c.CredentialID):"
  mutated: "case false:"
- name: checkpoint-omits-revoked-credentials
  expected_violation: "a revoked credential is accepted"
  target: ledger
  file: internal/ledger/shard/credentials.go
  original: "for _, id := range set.ids {"
  mutated: "for _, id := range set.ids[:0] {"
- name: checkpoint-omits-session-expiry
  expected_violation: "has digest"
  target: ledger
  file: internal/ledger/shard/session_table.go
  original: "location, state.opened, state.revoked, state.timeoutMs, state.expiryMs,"
  mutated: "location, state.opened, state.revoked, state.timeoutMs, 0,"
- name: book-keeps-expired-orders
  expected_violation: "shows the expired order"
  test: TestExpiredOrdersAreNotReadAmendedOrCancelled
  target: ledger
  file: internal/ledger/shard/expiry.go
  original: "if book == 0 {"
  mutated: "if timestamp > 0 {"
- name: expired-taker-fills
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/market/execute.go
  original: "if hasExpired(placed.ExpireTime, e.timestamp) && "
  mutated: "if false && "
- name: fill-or-kill-fills-in-part
  expected_violation: "expected CODE_ORDER_NOT_FILLED"
  target: ledger
  file: internal/ledger/market/execute.go
  original: "IsFillOrKill && remainder > 0 {"
  mutated: "IsFillOrKill && remainder == placed.Quantity {"
- name: sale-fee-rounds-each-fill
  expected_violation: "checker: matching"
  target: ledger
  file: internal/ledger/market/match.go
  original: "maker.prepaidFee = fill.prepaidFee"
  mutated: "maker.prepaidFee = 0"
- name: amendment-evades-broker-fee
  expected_violation: "checker: matching"
  target: ledger
  file: internal/ledger/market/execute.go
  original: "e.chargeBrokerFee(terms.price*e.outcome.RestingQuantity - previousValue)"
  mutated: "_ = previousValue"
- name: fee-is-paid-and-burned
  expected_violation: "audit"
  target: ledger
  file: internal/ledger/market/fees.go
  original: "b.addPayable(b.findOrAddTrader(recipient), fees, 0)"
  mutated: "b.addPayable(b.findOrAddTrader(recipient), fees, 0); b.burnedFees.Add(fees)"
- name: order-loses-metadata
  expected_violation: "checker: matching"
  target: ledger
  file: internal/ledger/market/execute.go
  original: "newOrderDetails(c.OrderOptions.Container, c.Metadata)"
  mutated: "newOrderDetails(c.OrderOptions.Container, nil)"
- name: expiry-ignores-delivery-container
  expected_violation: "settles more than is payable"
  target: ledger
  file: internal/ledger/market/expiry.go
  original: "b.addOrderProceeds(b.orders.at(index).trader, &terms, money"
  mutated: "b.addPayable(b.orders.at(index).trader, money"
- name: delivery-enters-checked-out-container
  expected_violation: "no delivery puts the stack"
  target: ledger
  file: internal/ledger/economy/market.go
  original: " || isClosed {"
  mutated: " || isClosed && false {"
- name: settlement-omits-market
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/market.go
  original: "added.Market, added.Commodity = settle.BookID().Split()"
  mutated: "added.Commodity = settle.Asset"
- name: regional-delivery-skips-checked-out-hangar
  expected_violation: "no stack fits the delivery"
  target: ledger
  file: internal/ledger/economy/market.go
  original: " && settle.BookID().Market() == 0"
  mutated: ""
- name: sale-ignores-location
  expected_violation: "expected CODE_WRONG_LOCATION"
  target: ledger
  file: internal/ledger/economy/market_rules.go
  original: "if hangar.ParseLocation(v.plan.items[outermost].Attributes) != location {"
  mutated: "if location == 0 {"
- name: evicted-book-has-stale-prices
  expected_violation: "the best prices of market"
  target: ledger
  file: internal/ledger/market/best_prices.go
  original: "regionalBook{b.id, b, prices}"
  mutated: "regionalBook{id: b.id, book: b}"
- name: freeze-skips-regional-orders
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/freeze.go
  original: "|| orderID == 0 ||"
  mutated: "|| orderID == 0 || book.Market() != 0 ||"
- name: freeze-succeeds-unconfirmed
  expected_violation: "after its freeze succeeded"
  target: ledger
  file: internal/ledger/shard/freeze_jobs.go
  original: "case len(job.unconfirmed) > 0 || job.isIncomplete:"
  mutated: "case job.isIncomplete:"
- name: freeze-retry-succeeds-unconfirmed
  expected_violation: "after its freeze succeeded"
  target: ledger
  file: internal/ledger/shard/freezes.go
  original: "if job == nil || !IsFreezeRecord(record) {"
  mutated: "if job == nil || IsFreezeRecord(record) {"
- &request-votes-before-fsync
  name: request-votes-before-fsync
  expected_violation: "vote request sent before the term is durable"
  target: ledger
  file: internal/cluster/replica/ready.go
  original: "g.sendWhenDurable(voteRequests)"
  mutated: "g.deliverResponses(voteRequests)"
- <<: *request-votes-before-fsync
  name: lead-one-term-twice
  expected_violation: "two leaderships"
  target: replica
- name: count-stale-pre-vote
  expected_violation: "the previous term is durable on"
  target: replica
  file: internal/cluster/replica/election.go
  original: "m.GetTerm() != g.raft.BasicStatus().GetTerm()+1"
  mutated: "false"
- name: vote-before-fsync
  expected_violation: ": vote sent before"
  target: replica
  file: internal/cluster/replica/ready.go
  original: &store-entries "g.storeEntries(m.GetEntries(), m.GetResponses())"
  mutated: "if len(m.GetEntries()) == 0 { g.storeEntries(nil, nil); g.deliverResponses(m.GetResponses()) } else { g.storeEntries(m.GetEntries(), m.GetResponses()) }"
- &acknowledge-append-before-write
  name: acknowledge-append-before-write
  expected_violation: "acknowledgement sent before the log is durable"
  target: replica
  file: internal/cluster/replica/ready.go
  original: *store-entries
  mutated: |-
    for _, response := range m.GetResponses() {
      if response.GetType() == raftpb.MsgAppResp && ID(response.GetTo()) != g.replica { g.sendRaftMessage(response) }
    }
    g.storeEntries(m.GetEntries(), m.GetResponses())
- <<: *acknowledge-append-before-write
  name: commit-without-durable-quorum
  expected_violation: "which is durable on"
- name: answer-probe-before-fsync
  expected_violation: "probe reply sent before"
  target: replica
  file: internal/cluster/replica/recovery.go
  original: "g.write(func([]wal.Location) { g.sendProbeReply(reply) }, records...)"
  mutated: "g.write(func([]wal.Location) {}, records...); g.sendProbeReply(reply)"
- name: acknowledge-unlogged-message
  expected_violation: "has committed them up to"
  target: ledger
  file: internal/ledger/channel/transmitter.go
  original: "acknowledged: p.received,"
  mutated: "acknowledged: p.received + uint64(min(1, len(messages))),"
- name: rewrite-acknowledged-block
  expected_violation: "has lost synced log frames"
  target: replica
  file: internal/storage/wal/log.go
  original: "if _, err := l.file.WriteAt(l.frame, int64(l.tail.offset)); IsDiskFull(err) {"
  mutated: |-
    l.frame = l.frame[:alignUp(frameHeaderBytes+merged.length, sectorBytes)]
    prefixBytes := l.tail.offset % BlockBytes
    blocks := make([]byte, alignUp(prefixBytes+len(l.frame), BlockBytes))
    _, _ = l.file.ReadAt(blocks[:prefixBytes], int64(l.tail.offset-prefixBytes))
    copy(blocks[prefixBytes:], l.frame)
    if _, err := l.file.WriteAt(blocks, int64(l.tail.offset-prefixBytes)); IsDiskFull(err) {
- name: direct-write-without-sync
  expected_violation: "a segment is not synced"
  target: replica
  file: internal/storage/wal/direct_file.go
  original: "return f.writeBlocks(blocks, offset, true)"
  mutated: "return f.writeBlocks(blocks, offset, false)"
- name: log-the-system-clock
  expected_violation: "logs a wall time"
  target: ledger
  file: internal/server/node/core.go
  original: "options.Runtime, options.GetTimeBounds = c.clock, c.clock.GetTimeBounds"
  mutated: "options.Runtime = c.options.Runtime"
- name: log-the-lower-bound-as-exact
  expected_violation: "logs a wall time"
  target: ledger
  file: internal/cluster/shardserver/time_bounds.go
  original: "earliestTime); latestTime == earliestTime {"
  mutated: "earliestTime); latestTime >= earliestTime {"
- name: log-a-lower-bound-before-all-clocks
  expected_violation: "logs an interval beyond all clocks"
  target: ledger
  file: internal/cluster/shardserver/time_bounds.go
  original: "if entry = appendEntryHeader("
  mutated: "earliestTime -= 3600_000_000_000; if entry = appendEntryHeader("
- name: log-an-exact-time-as-uncertain
  expected_violation: "logs an uncertain time without a clock fault"
  target: ledger
  file: internal/cluster/shardserver/time_bounds.go
  original: "if entry = appendEntryHeader("
  mutated: "earliestTime -= 1_000_000; if entry = appendEntryHeader("
- name: decide-expiry-by-the-lower-bound
  expected_violation: "earlier in true time"
  test: TestOnlyCommandsThatDependOnAnUncertainExpiryAreRefused
  target: ledger
  file: internal/ledger/shard/deadlines.go
  original: "latestTime > timestamp && s.market.DependsOnExpiry"
  mutated: "latestTime < 0 && s.market.DependsOnExpiry"
- name: take-no-detour
  expected_violation: "cut of a link"
  target: ledger
  file: internal/cluster/detour/network.go
  original: "if result.needsRelay {"
  mutated: "if false {"
- name: calls-show-that-a-leader-hears
  expected_violation: "during the inbound cut of a node"
  target: ledger
  file: internal/cluster/routing/frames.go
  original: "r.storeTick(&peer.askedTick)"
  mutated: "r.storeTick(&peer.heardTick)"
- name: version-grows-with-each-operation
  expected_violation: "checker: serial-order"
  target: ledger
  file: internal/ledger/economy/item_rows.go
  original: "holdExclusive, row.storedVersion+1"
  mutated: "holdExclusive, row.Version+1"
- name: split-of-created-item-lacks-its-source
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/vote.go
  original: "if operation.ItemOperation != 0 {"
  mutated: "if false {"
- name: burn-takes-checked-out-contents
  expected_violation: "checker: fencing"
  target: ledger
  file: internal/ledger/economy/evaluate_items.go
  original: "if err := v.modifyRow(node.row); err != nil {\n\t\t\treturn err\n\t\t}\n\t\trow.isGone = true"
  mutated: "row.isCheckedOut = false\n\t\tif err := v.modifyRow(node.row); err != nil {\n\t\t\treturn err\n\t\t}\n\t\trow.isGone = true"
- name: chargeback-lets-deposits-pass
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/burn_up_to.go
  original: "local.holds |= holdsExclusive"
  mutated: ""
- name: commit-after-end-time
  expected_violation: "checker: serial-order"
  target: ledger
  file: internal/ledger/command/time_window.go
  original: "timestamp < w.End)"
  mutated: "timestamp < w.End+2_000_000)"
- name: filtered-page-skips-an-item
  expected_violation: "checker: serial-order"
  target: ledger
  file: internal/ledger/economy/read_filter.go
  original: "true, key.High-1"
  mutated: "true, key.High"
- name: draw-ignores-location
  expected_violation: "checker: fencing"
  target: ledger
  file: internal/ledger/command/draw_locations.go
  original: "first <= location && location <= last"
  mutated: "first <= location || location <= last"
- name: revocation-passes-pending-draw
  expected_violation: "checker: "
  target: ledger
  file: internal/ledger/economy/evaluate.go
  original: "index)\n\t\treturn v.holdAccountExclusively(legIndex)"
  mutated: "index)\n\t\tv.plan.legs[legIndex].holds |= holdsExclusive"
- name: draw-takes-checked-out-item
  expected_violation: "checker: fencing"
  target: ledger
  file: internal/ledger/economy/item_rows.go
  original: "if !local.isLeased && owner.getLeaseStatus()"
  mutated: "if v.command.Session.Location == 0 && owner.getLeaseStatus()"
- name: supply-counts-the-chargeback-limit
  expected_violation: "audit"
  target: ledger
  file: internal/ledger/economy/commit.go
  original: "reason: reason, amount: amount, isMoney: true, isBurned: true"
  mutated: "reason: reason, amount: operation.Amount, isMoney: true, isBurned: true"
- name: burn-keeps-the-rows-of-contents
  expected_violation: "audit"
  target: ledger
  file: internal/ledger/economy/evaluate_items.go
  original: "node.row, row.Quantity)"
  mutated: "node.row, row.Quantity); row.isGone = false"
- name: replay-pages-of-failed-sync
  expected_violation: "has lost synced log frames"
  target: replica
  file: internal/storage/wal/files.go
  original: "file.SyncData(), evictCachedPages(file)"
  mutated: "file.SyncData(), error(nil)"
- name: switch-before-all-have-stored
  test: TestSwitchWaitsUntilEveryNodeHasStoredTheVersion
  file: internal/cluster/topology/upgrade.go
  original: " && len(p.listUnpreparedNodes(p.observer.getReport)) == 0"
  mutated: ""
- name: admit-an-outdated-binary
  test: TestOutdatedBinaryIsToldAndRefused
  file: internal/cluster/transport/version.go
  original: "VerifyRequired(peer.required)"
  mutated: "VerifyRequired(0)"
- name: ready-beside-a-lost-node
  test: TestNodeAtNewAddressIsReadyOnceItHasReplacedTheSilentNodeOfItsRack
  file: internal/cluster/topology/readiness.go
  original: "if err == nil && isNew {"
  mutated: "if false {"
- name: ready-beside-a-hung-node
  test: TestNewNodeIsNotReadyBesideANodeThatHasJustFailed
  file: internal/cluster/topology/readiness.go
  original: "reports[node] == nil || reports[node].Stopping"
  mutated: "reports[node].GetStopping()"
- name: form-with-a-minority
  test: TestFormationNeedsRunningProcessesInDistinctRacks
  file: internal/cluster/topology/formation.go
  original: "len(voters) == int(f.settings.ReplicaCount)"
  mutated: "len(voters) > 0"
- name: trust-an-initial-voter-of-another-process
  test: TestImagesOfAllNodesButOneCommitNothing
  file: internal/cluster/topology/reconciler.go
  original: "Suspect: self.Incarnation != agent.incarnation"
  mutated: "Suspect: self.Incarnation == 0"
- name: create-a-sole-voter
  test: TestEarlyImageOfTheFirstNodeNeverLeadsAlone
  file: internal/cluster/topology/reconciler.go
  original: "len(group.InitialVoters) > 1 ||"
  mutated: "true ||"
- name: keep-a-replica-that-is-not-current
  test: TestFewerReplicasKeepOnlyCurrentOnes
  file: internal/cluster/placement/replicas.go
  original: "if slices.ContainsFunc(kept, func(r replica) bool { return !r.isReadyToStay() }) {"
  mutated: "if false {"
- name: shrink-the-voters-in-a-move
  expected_violation: "voters, expected"
  target: replica
  file: internal/cluster/replica/membership.go
  original: "(len(next) != 2 && !isEvenGrowth || len(next) == nodeCount) && len(next) >= min(len(present), nodeCount) &&"
  mutated: "!isEvenGrowth &&"
- name: allow-a-majority-in-one-site
  expected_violation: "makes it depend on one site"
  target: ledger
  test: TestReplicasOfADeadSiteAreRebuiltAndReturnToIt
  file: internal/cluster/placement/sites.go
  original: "max(1, (len(sites)-1)/2)"
  mutated: "max(1, (len(sites)+1)/2)"
- name: accept-a-delayed-policy
  test: TestPausedClusterFillsANewNodeOnlyOnceResumed
  file: internal/cluster/topology/policy.go
  original: "if requested.GetVersion() != present.Version {"
  mutated: "if false {"
- name: accept-another-formation
  test: TestNodeRefusesAnotherFormation
  file: internal/server/auth/node_identity.go
  original: "wire.VerifyFormation(state, a.FormationID)"
  mutated: "nil"
- name: notify-past-reservation
  expected_violation: "checker: notifications"
  target: ledger
  file: internal/cluster/notification/log.go
  original: "n.isSessionEnd() || !source.HasReservations(n.Account)"
  mutated: "true"
- name: new-log-hides-its-gap
  expected_violation: "neither its notification nor a gap"
  target: ledger
  file: internal/cluster/notification/poller.go
  original: "if !header.isContinuous && p.through < header.start {"
  mutated: "if false {"
- name: full-stream-hides-its-gap
  expected_violation: "neither its notification nor a gap"
  target: ledger
  file: internal/cluster/notification/subscription.go
  original: "s.addGap(command.SlotRange{First: slot, Last: slot})"
  mutated: "_ = slot"
- name: resume-from-the-fastest-shard
  expected_violation: "checker: notifications"
  target: ledger
  file: internal/cluster/notification/hub.go
  original: "min(h.through, p.through)"
  mutated: "max(h.through%math.MaxInt64, p.through)"
- name: filter-omits-joiners
  expected_violation: "neither its notification nor a gap"
  target: ledger
  file: internal/cluster/notification/publisher.go
  original: "waiting.filter.addLocations(waiting.joining.locations)"
  mutated: ""
- name: notify-of-own-action
  expected_violation: "its own action"
  target: ledger
  file: internal/ledger/economy/holders.go
  original: "leased.session != m.command.Session && "
  mutated: ""
- name: notify-session-end-before-fence
  expected_violation: "had reported the end of its session"
  test: TestSessionEndIsNotNotifiedWhileAShardCommitsUnderIt
  target: ledger
  file: internal/ledger/shard/session_fences.go
  original: "state.revoked, state.isOpening = state.opened, false"
  mutated: "state.revoked, state.isOpening = state.opened, false; n := Notification{Session: command.Session{Location: state.location, Incarnation: state.revoked}}; n.Timestamp = m.clock.Value(); if m.notifier.notify != nil && state.revoked != 0 { m.notifier.notify(n) }"
- name: settlement-omits-partial-fills
  expected_violation: "checker: matching"
  target: ledger
  file: internal/ledger/market/match.go
  original: "b.reportOrder(maker.trader, fill, report)"
  mutated: "if maker.remainder == 0 { b.reportOrder(maker.trader, fill, report) }"
- name: report-omits-fee
  expected_violation: "is not the sum of the oldest unreported fills"
  target: ledger
  file: internal/ledger/market/match.go
  original: "report.Fee = fee"
  mutated: "report.Fee = 0"
- name: settlement-drops-grown-report
  expected_violation: "checker: matching"
  target: ledger
  file: internal/ledger/market/reports.go
  original: "if first.Quantity > settled.Quantity {"
  mutated: "if false {"
- name: restart-forgets-log-readers
  test: TestRestartedReplicasKeepEntriesForTheirReader
  file: internal/cluster/replica/log_readers.go
  original: "for readerID, indexes := range stored {"
  mutated: "for readerID, indexes := range stored {\n\t\tif len(indexes) > 0 {\n\t\t\tcontinue\n\t\t}"
- name: increment-is-not-read-back
  test: TestObjectThatIsStoredDamagedIsNeverReportedAsBackedUp
  file: internal/server/backup/catalog_writer.go
  original: "w.repository.verifyContent(at.getIncrementName(), content) == nil"
  mutated: "true"
- name: scrub-only-lists
  test: TestRunningBackupReplacesEachDamagedObject
  file: internal/server/backup/steps.go
  original: "v.store = true, 1,"
  mutated: "v.store = false, 1,"
- name: chain-starts-without-reservation
  test: TestReplacedWriterStartsNoChain
  file: internal/server/backup/catalog_writer.go
  original: "if err := w.commit(); err != nil {\n\t\t\treturn 0, err"
  mutated: "if err := error(nil); err != nil {\n\t\t\treturn 0, err"
- name: deletion-ignores-the-epoch
  test: TestDelayedDeletionSparesTheParentOfALaterWriter
  file: internal/server/backup/garbage.go
  original: "if err := r.verifyEpoch(c); err != nil {"
  mutated: "if err := error(nil); err != nil {"
- name: retention-only-lists
  test: TestRetentionKeepsTheOnlyIntactBases
  file: internal/server/backup/steps.go
  original: "v.readsAll = next.kind == stepExpire"
  mutated: "v.readsAll = false"
- name: retention-ignores-unusable-increments
  test: TestRetentionReadsTheIncrementsAfterTheBasesThatItKeeps
  file: internal/server/backup/planner.go
  original: "!input.hasUploadFailed && slices.ContainsFunc(kept, record.isLost)"
  mutated: "false"
- name: restore-ignores-unlisted-bases
  test: TestRestoreNamesALostChainThatTheCatalogLists
  file: internal/server/backup/restore_point.go
  original: "objects, err := p.listExpectedBases()"
  mutated: "objects, err := p.repository.listBases()"
- name: retention-counts-a-damaged-base
  test: TestRetentionPlan
  file: internal/server/backup/planner.go
  original: "isExpired(base) && (base.isUsable() || base.State == stateCold)"
  mutated: "isExpired(base)"
- name: retention-deletes-shared-parts
  test: TestRetentionDeletesExactlyThePartsThatNoKeptBaseHas
  file: internal/server/backup/garbage.go
  original: "parts = excludeNames(parts, names)"
  mutated: "_ = names"
- name: retention-ignores-an-unreadable-manifest
  test: TestRetentionKeepsThePartsOfABaseWhoseManifestItCannotRead
  file: internal/server/backup/garbage.go
  original: "parts = slices.DeleteFunc(parts, mayReferTo)"
  mutated: "_ = parts"
- name: part-deletion-skips-the-second-epoch-check
  test: TestDelayedDeletionSparesTheParentOfALaterWriter
  file: internal/server/backup/garbage.go
  original: "r.deleteInEpoch(ctx, c, slices.Concat("
  mutated: "r.deleteListedObjects(ctx, slices.Concat("
- name: retention-ignores-holds
  test: TestRetentionKeepsTheHeldPartsOfARestore
  file: internal/server/backup/base_download.go
  original: "parts = excludeNames(parts, names)"
  mutated: "_ = names"
- name: base-trusts-a-damaged-parent
  test: TestBaseDoesNotInheritTheDamageOfItsParent
  file: internal/server/backup/base_upload.go
  original: "len(parts)), !parent.isVerified()"
  mutated: "len(parts)), false"
- name: fetch-ignores-the-digest
  test: TestFileStaysAPlaceholderUntilItHasItsDigest
  file: internal/storage/deferred/fetch.go
  original: "actual != source.SHA256"
  mutated: "actual == \"\""
- name: fetch-skips-symbolic-links
  test: TestPlaceholdersBehindSymbolicLinksAreFoundAtTheStart
  file: internal/storage/deferred/fetch.go
  original: "info, err := os.Stat(path)"
  mutated: "info, err := os.Lstat(path)"
- name: fetch-ends-during-a-move
  test: TestListingDuringAMoveDoesNotEndTheFetch
  file: internal/storage/deferred/tracking.go
  original: "t.copyCount+t.moveCount == 0"
  mutated: "t.copyCount == 0"
- name: new-placeholder-does-not-wake-the-fetch
  test: TestNoRemainingBytesMeanNoPlaceholderUnderRandomFaults
  file: internal/storage/deferred/tracking.go
  original: "defer f.tracker.notePlaceholder()"
  mutated: ""
- name: checkpoint-omits-digest
  expected_violation: "reports digest"
  target: ledger
  file: internal/cluster/shardserver/checkpoint.go
  original: "digest: s.digests.chain}"
  mutated: "digest: digestChain{value: initialDigest, buildID: s.digests.chain.buildID}}"
- name: outvoted-replica-goes-on
  expected_violation: "all replicas report equal digests"
  test: TestOutvotedReplicasAreRebuilt
  target: ledger
  file: internal/cluster/replica/digests.go
  original: "own.Value != 0 && own.Value != majorityValue {"
  mutated: "own.Value == 1<<63 {"
- name: leader-outvotes-without-a-quorum
  expected_violation: "undamaged node"
  target: ledger
  file: internal/cluster/replica/digest_tally.go
  original: "majorityValue = findMajorityValue(members, current, digest.Index)"
  mutated: "majorityValue = own.Value"
- name: snapshot-of-unconfirmed-state
  test: TestCopiesWaitForTheOtherReplicas
  file: internal/cluster/shardserver/checkpoint.go
  original: "s.confirmState(func(err error) { done(checkpoint, err) })"
  mutated: "done(checkpoint, nil)"
- name: snapshot-waits-for-a-quorum-of-digests
  expected_violation: "the cluster is healthy after the faults"
  test: TestCopiesWaitForTheOtherReplicas
  target: ledger
  file: internal/cluster/shardserver/digest.go
  original: "status.MatchedIndex >= c.protocolIndex"
  mutated: "status.ConfirmedIndex >= c.protocolIndex"
- name: reserved-plan-changes-damaged-account
  test: TestNoActionOrReadUsesADamagedBalance
  file: internal/ledger/economy/account.go
  original: "a.verifyScalars()"
  mutated: ""
- name: recover-while-witnesses-are-silent
  expected_violation: "a second history acknowledges"
  target: fork
  test: TestFormerVotersWaitWhileTheSilentWitnessesCouldBeAMajority
  file: internal/cluster/replica/witnesses.go
  original: "2*silentCount > len(r.configuration.voters)-len(r.configuration.joining)"
  mutated: "silentCount < 0"
- name: recover-without-recorded-configuration
  test: TestFormerVotersDoNotRecoverWhileATopologyNamesANewerConfiguration
  file: internal/cluster/replica/witnesses.go
  original: "if g.lacksRecordedConfiguration() {"
  mutated: "if false {"
- name: resume-without-a-branch
  expected_violation: "although their branches show which is obsolete"
  target: fork
  file: internal/cluster/replica/leader.go
  original: "g.proposeBranchIfDue()"
  mutated: ""
- name: checkpoint-omits-branches
  expected_violation: "is set aside as obsolete"
  target: fork
  file: internal/cluster/replica/configuration.go
  original: "if len(c.branches) > 0 {"
  mutated: "if false {"
- name: clocks-rank-branches
  expected_violation: "is set aside as obsolete"
  target: fork
  file: internal/cluster/replica/branches.go
  original: "other.index == fork.ConfigurationIndex"
  mutated: "own.Time < fork.Time"
- name: configurations-do-not-rank-branches
  expected_violation: "although their branches show which is obsolete"
  target: fork
  file: internal/cluster/replica/branches.go
  original: "b.ConfigurationIndex > other.ConfigurationIndex"
  mutated: "false"
- name: abandoned-change-ranks-a-branch
  test: TestAbandonedChangeDoesNotMakeAnObsoleteHistoryWin
  file: internal/cluster/replica/branches.go
  original: "branchTime = -branchTime"
  mutated: ""
- name: vote-for-another-history
  test: TestObsoleteVoterElectsNoPresentVoter
  file: internal/cluster/replica/obsolete.go
  original: "if isUnknown && !slices.Contains(g.witnesses.verifiedPeers, m.from) {"
  mutated: "if false {"
- name: merge-an-obsolete-topology
  test: TestPresentTopologyReplacesAnObsoleteOne
  file: internal/cluster/topology/controller.go
  original: "c.recordBranches(planner.draft)"
  mutated: ""
- name: dead-nodes-cannot-be-voters
  test: TestFormerVotersWaitForNodesThatTheirImagesHaveAsDead
  file: internal/cluster/topology/witnesses.go
  original: "NODE_STATE_REMOVED && !hasHadLeaderState {"
  mutated: "NODE_STATE_REMOVED && !hasHadLeaderState && node.SilenceMs == 0 {"
- name: obsolete-leader-goes-on
  test: TestNoIndexOrdersAForkFromBeforeClusterVersion5
  file: internal/cluster/replica/loop.go
  original: "g.resolveChallenge()"
  mutated: ""
- name: lookup-hides-later-records
  expected_violation: "two results"
  target: ledger
  file: internal/storage/history/request_lookup.go
  original: "l.recentRequests.isNewFrom(key, known.endAddress) {"
  mutated: "true {"
- name: screen-ignores-archived-runs
  test: TestLoggedLookupGivesTheResultOfAFullSearchWithoutTheArchive
  file: internal/storage/history/request_lookup.go
  original: " || listed.objects.firstAddress < v.firstLocalAddress"
  mutated: ""
- name: pass-a-read-of-another-shard
  test: TestTransactionPassesOnlyAReadThatItsOwnShardDecides
  file: internal/ledger/shard/passed_reads.go
  original: "read.decidingShard == f.decidingShard && "
  mutated: ""
- name: trust-the-books-of-a-hint
  test: TestListOrdersCorrectsAnOutdatedHint
  file: internal/cluster/query/orders.go
  original: "if !hasSameOrders || !slices.EqualFunc("
  mutated: "if false && !hasSameOrders && !slices.EqualFunc("
- name: serve-every-read-as-a-hint
  test: TestOnlyAHintIsServedWithoutAMajority
  file: internal/cluster/shardserver/proposer.go
  original: "if header.IsHint {"
  mutated: "if header.IsUnlogged() {"
- name: drop-index-without-verification
  test: TestLocalIndexStaysUntilItsArchivedRunIsReadBackOrReplaced
  file: internal/storage/history/index_drop.go
  original: "verification.nodeCount); err != nil {"
  mutated: "verification.nodeCount); false {"
- name: drop-segment-without-read-back
  test: TestSegmentIsKeptUntilItsObjectIsVerified
  file: internal/storage/history/upload.go
  original: "err = l.archive.verifyObject(name, size, digest, throttle)"
  mutated: ""
- name: merged-log-takes-an-earlier-proposal
  test: TestMergedLogIgnoresTheProposalsAndLookupsOfItsPredecessors
  file: internal/storage/history/archive_manifest.go
  original: "l.findLog(proposal.target)"
  mutated: "l"
- name: merged-log-takes-an-earlier-lookup
  test: TestMergedLogIgnoresTheProposalsAndLookupsOfItsPredecessors
  file: internal/storage/history/request_lookup.go
  original: "if uint16(end>>lookupAddressBits) != uint16(l.ancestry.id.generation) {"
  mutated: "if false {"
- name: screen-ignores-predecessors
  test: TestQueriesMatchReferenceAcrossSplitsAndMerges
  file: internal/storage/history/request_lookup.go
  original: "if l.mayPredecessorsHaveRequest(command.AccountSlot(actor), key) {"
  mutated: "if false {"
- name: record-from-before-a-merge-covers-the-shard
  test: TestQueriesAgreeWithFeedAfterMerges
  file: internal/cluster/query/merged_records.go
  original: "reply.slots = s.History.NarrowSlots(reply.slots, record)"
  mutated: ""
- name: audit-ignores-a-merge
  test: TestAuditAndExportCoverAMergedShardOnce
  file: internal/cluster/query/fan_out.go
  original: "if nextSlot != command.SlotCount {"
  mutated: "if false {"
- name: archive-into-a-mount-point
  test: TestOnlyANewArchiveStartsInADirectoryWithoutAMarker
  file: internal/storage/archive/mounted_directory.go
  original: "(m.isKnown.Load() || m.hasArchivedSegments())"
  mutated: "false"
- name: first-node-marks-any-directory
  test: TestOnlyANewArchiveStartsInADirectoryWithoutAMarker
  file: internal/storage/archive/mounted_directory.go
  original: "case startsArchive && !a.directory.isRedundant:"
  mutated: "case true:"
- name: stale-credential-list
  test: TestLaggingNodeListsEveryCommittedChange
  file: internal/server/auth/listing.go
  original: "!request.GetAllowStale()"
  mutated: "false"
- name: drop-index-before-its-checkpoint
  test: TestIndexIsDeletedOnlyOnceAConfirmedStateAllowsIt
  file: internal/storage/history/index_drop.go
  original: "progress.catalogedPageCount.Load()"
  mutated: "l.getArchiveManifest().getCatalogedPageCount()"
- name: container-hides-bound-item
  expected_violation: "expected CODE_NOT_TRANSFERABLE"
  target: ledger
  file: internal/ledger/economy/catalog_rules.go
  original: "item.ID&placeholderBit == 0 {"
  mutated: "item.ID&placeholderBit == 0 && index == 0 {"
- name: merge-ignores-max-stack
  expected_violation: "expected CODE_STACK_LIMIT_EXCEEDED"
  target: ledger
  file: internal/ledger/economy/catalog_rules.go
  original: "rules != nil && row.Quantity >"
  mutated: "false && row.Quantity >"
- name: job-delivers-other-outputs
  expected_violation: "checker: serial-order"
  target: ledger
  test: TestJobMintsExactlyTheOutputsThatItsStartAllowed
  test_package: internal/ledger/shard
  file: internal/ledger/economy/catalog_exemptions.go
  original: "bytes.Equal(v.plan.legs[legIndex].account.getExemption(contract.Item), encodeJobExemption(outputs))"
  mutated: "len(v.plan.legs[legIndex].account.getExemption(contract.Item)) == len(encodeJobExemption(outputs))"
- name: courier-fills-the-package
  expected_violation: "expected CODE_NOT_TRANSFERABLE"
  target: ledger
  test: TestCourierDeliversOnlyTheUnchangedPackageOfItsContract
  test_package: internal/ledger/shard
  file: internal/ledger/economy/catalog_exemptions.go
  original: " && isPrecondition(&c.Operations[sent.operation-1])"
  mutated: ""
- name: recheck-moves-the-rejection
  expected_violation: "no guard fails"
  target: ledger
  test: TestRecheckOfAnUnchangedContractStoresTheFirstRejection
  file: internal/ledger/shard/rechecks.go
  original: "return int64(c.Number)"
  mutated: "return timestamp"
- name: restart-forgets-catalog
  test: TestCatalogRejectsWhatItsRulesForbid
  file: internal/ledger/shard/shard.go
  original: "s.economy.SetCatalog(s.catalogs.rules)"
  mutated: ""
- name: confirm-catalog-before-votes-end
  test: TestPublicationWaitsForAVoteUnderTheEarlierVersion
  file: internal/ledger/shard/catalog.go
  original: " || m.fragments.hasUndecidedVote(m.installClock)"
  mutated: ""
- name: answer-repeat-of-unconfirmed-catalog
  test: TestPublicationSucceedsOnlyOnceEveryShardHasConfirmed
  file: internal/ledger/shard/repeat_state.go
  original: "findPublishedVersion(record) > r.enforcedCatalogVersion"
  mutated: "false"
- name: merge-freezes-with-undecided-transactions
  expected_violation: "in which it had voted"
  target: ledger
  test: TestMergeIsAbandonedUnlessBothParentsKnowItAndDrain
  file: internal/ledger/shard/merge.go
  original: "m.fragments.byID.Len() == 0 && len(m.fences.pending) == 0"
  mutated: "len(m.fences.pending) == 0"
- name: frozen-shard-serves
  expected_violation: "has digest"
  target: ledger
  file: internal/ledger/shard/merge.go
  original: "s.slots.Contains(slot) && s.merges.phase < mergeFrozen"
  mutated: "s.slots.Contains(slot) && s.merges.phase != mergeCombined"
- name: merge-loses-final-packet
  expected_violation: "checker: "
  target: ledger
  test: TestMergeDeliversTheOutcomesOfItsParentsAndAbortsWhatTheyMissed
  file: internal/ledger/shard/merged_state.go
  original: "parent.channels.BuildFinalPacket("
  mutated: "channel.NewSet(parent.id).BuildFinalPacket("
- name: merge-keeps-missed-handoffs
  expected_violation: "liveness"
  target: ledger
  file: internal/ledger/shard/merged_state.go
  original: "s.transactions.abortFragmentsOf(parent)"
  mutated: "_ = parent"
- name: merge-accepts-late-packets
  expected_violation: "liveness"
  target: ledger
  test: TestMergeDeliversTheOutcomesOfItsParentsAndAbortsWhatTheyMissed
  file: internal/ledger/shard/shard.go
  original: "s.isUnreachable(source) {"
  mutated: "s.isUnreachable(source) && false {"
- name: merge-awaits-fences-of-parents
  expected_violation: "liveness"
  target: ledger
  test: TestMergeCompletesARevocationThatOnlyOneParentHad
  file: internal/ledger/shard/split.go
  original: "s.sessions.excuseShard(shardRange.Shard)"
  mutated: "_ = shardRange"
- name: merge-leaves-a-revocation-incomplete
  expected_violation: "checker: "
  target: ledger
  test: TestMergeCompletesARevocationThatOnlyOneParentHad
  file: internal/ledger/shard/merged_state.go
  original: "range unequalLocations {"
  mutated: "range unequalLocations[:0] {"
- name: merge-loses-item-digest
  expected_violation: "audit"
  target: ledger
  file: internal/ledger/economy/merge.go
  original: "sum.Count+added.Count, sum.HashSum+added.HashSum"
  mutated: "sum.Count, sum.HashSum"
- name: merge-loses-late-rows
  expected_violation: "stopped without a disk fault"
  target: ledger
  file: internal/storage/store/slot_copy.go
  original: "range source.changeTables {"
  mutated: "range source.changeTables[:max(0, len(source.changeTables)-1)] {"
- name: merge-keeps-outdated-books
  expected_violation: "market: "
  target: ledger
  file: internal/ledger/market/merge.go
  original: "writer.Set(key, value)"
  mutated: "_ = value"
- name: merge-loses-notifications
  test: TestMergeLeavesNoGapAndOnePoller
  file: internal/cluster/shardserver/merge_freeze.go
  original: "Inherit(backlogs[0], backlogs[1])"
  mutated: "Inherit(backlogs[0], backlogs[0])"
- name: correct-beyond-the-review
  test: TestCorrections
  file: internal/admin/correction/apply.go
  original: "[]*big.Int{remaining, dueAmount}"
  mutated: "[]*big.Int{dueAmount}"
- name: correct-a-completed-step
  test: TestCorrections
  file: internal/admin/correction/changes.go
  original: "[stored.PlanTimestamp] = stored.IsLast;"
  mutated: "[stored.PlanTimestamp] = false;"
- name: ignore-another-tickets-registration
  test: TestCorrections
  file: internal/admin/correction/trace.go
  original: "return t.checkSelection(stored)"
  mutated: "_ = stored"
- name: keep-excess-restorations
  test: TestCorrections
  file: internal/admin/correction/plan.go
  original: "changeRestoration && amount < 0:"
  mutated: "changeRestoration && false:"
- name: settlement-ignores-max-stack
  expected_violation: "fits no max_stack"
  target: ledger
  file: internal/ledger/economy/delivery_stacks.go
  original: "if splitCount == 0 ||"
  mutated: "if splitCount <= 9 ||"
