package shard

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// confirmationTimeoutMs is how long an open or a close waits for the shards' confirmations.
const confirmationTimeoutMs = 1000

// sessionWaiter is a caller that awaits the shards' confirmations.
type sessionWaiter struct {
	waiter Waiter
	// closedIncarnation is that of a close, or 0 for an open.
	closedIncarnation uint64
}

// session is the authoritative state of a location's sessions, on the location's shard.
type session struct {
	location uint64
	// opened is the latest incarnation. It is live unless revoked has reached it.
	opened, revoked uint64
	timeoutMs       uint64
	// expiryMs and confirmationDeadlineMs are values of Shard.elapsedMs.
	expiryMs, confirmationDeadlineMs uint64
	// unconfirmed lists the shards that have not confirmed the present opened and revoked.
	unconfirmed []command.ShardID
	waiters     []sessionWaiter

	// The remaining fields belong to the sessionTable.
	phase     sessionPhase
	dueMs     uint64
	heapIndex int
}

// isForgettable reports whether every shard has confirmed the revocation of the latest incarnation.
func (state *session) isForgettable() bool {
	return state.opened == state.revoked && len(state.unconfirmed) == 0
}

func (state *session) isLive(incarnation uint64) bool {
	return state != nil && incarnation == state.opened && incarnation > state.revoked
}

// findSession returns the state of location, or nil if it never had a session. That of a location which
// checkSessions has forgotten comes from this shard's own fence, and is not in Shard.sessions.
func (s *Shard) findSession(location uint64) *session {
	if state := s.sessions.byLocation[location]; state != nil {
		return state
	}
	if revoked := s.economy.GetRevokedIncarnation(location); revoked != 0 {
		return &session{opened: revoked, revoked: revoked}
	}
	return nil
}

func newRevokedError(location, incarnation uint64) *meridianv1.Error {
	refusal := newError(meridianv1.Code_CODE_SESSION_REVOKED, "incarnation %d of location %d is not the live session", incarnation, location)
	refusal.Account = location
	return refusal
}

// openSession starts a location's next incarnation. The history stores it under the request ID, so
// that a delayed copy cannot replace a later incarnation.
func (s *Shard) openSession(c *command.Command, waiter Waiter) {
	location, state := c.Actor, s.findSession(c.Actor)
	if s.findAttempt(c) != nil {
		s.respondWithError(waiter, 0, newUnavailableError("request_id %x has a pending attempt with another body", c.RequestID))
		return
	}
	if record := s.findStoredResult(c); record != nil {
		switch {
		case record.Error != nil:
			s.respondWithRecord(waiter, record)
		case state.isLive(record.Result.Epoch):
			s.awaitConfirmations(location, state, sessionWaiter{waiter: waiter})
		default:
			s.respondWithError(waiter, s.clock.Value(), newRevokedError(location, record.Result.Epoch))
		}
		return
	}
	previous := state
	if state = s.sessions.getOrAdd(location); previous != nil {
		state.opened = previous.opened
	}
	// This also revokes the incarnations that were opened after the cut of a restored backup.
	state.opened = max(state.opened, s.identifierFloor)
	s.revokeSession(location, state)
	state.opened++
	state.timeoutMs = c.Number
	s.extendSession(state)
	s.recordSessionChange(c, state.opened)
	s.broadcastFence(location, state)
	s.awaitConfirmations(location, state, sessionWaiter{waiter: waiter})
}

// recordSessionChange stores the opening or closing of incarnation in the location's history.
func (s *Shard) recordSessionChange(c *command.Command, incarnation uint64) {
	record := s.beginCoordinatorRecord(c, s.issueTransactionID(), s.clock.IssueTimestamp())
	record.Result = s.beginActionResult(record.TransactionId)
	record.Result.Epoch = incarnation
	s.history.Append(record)
}

func (s *Shard) renewSession(c *command.Command, waiter Waiter) {
	state := s.sessions.byLocation[c.Actor]
	if !state.isLive(c.Session.Incarnation) {
		s.respondWithError(waiter, s.clock.Value(), newRevokedError(c.Actor, c.Session.Incarnation))
		return
	}
	s.observeRenewal(state)
	s.extendSession(state)
	if waiter != 0 {
		s.respond(waiter, s.describeSession(c.Actor, state.opened, state))
	}
}

func (s *Shard) extendSession(state *session) {
	if s.entryVersion < command.EntryVersion4 {
		state.expiryMs = s.elapsedMs + state.timeoutMs
	} else {
		// The earlier versions had no maximum. The next tick also counts the time between the previous one and now.
		state.timeoutMs = min(state.timeoutMs, command.MaxSessionTimeoutMilliseconds)
		state.expiryMs = s.elapsedMs + MaxTickMs + state.timeoutMs
	}
	s.sessions.schedule(state, s.elapsedMs)
}

// closeSession revokes the named incarnation. Closing twice succeeds. Before command.EntryVersion4, the incarnation 0
// meant the latest, so that a delayed copy revoked a later session.
func (s *Shard) closeSession(c *command.Command, waiter Waiter) {
	location, incarnation, state := c.Actor, c.Session.Incarnation, s.findSession(c.Actor)
	switch {
	case state == nil || incarnation > state.opened:
		s.respondWithError(waiter, s.clock.Value(), newRevokedError(location, incarnation))
		return
	case incarnation == 0 && s.entryVersion >= command.EntryVersion4:
		refusal := newError(meridianv1.Code_CODE_INVALID_ARGUMENT,
			"close_session.session.incarnation is 0, expected the one to revoke: the latest of location %d is %d", location, state.opened)
		refusal.Account, refusal.CurrentEpoch = location, state.opened
		s.respondWithError(waiter, s.clock.Value(), refusal)
		return
	case incarnation != 0 && incarnation < state.opened:
	case state.isLive(state.opened):
		if len(c.Operator) > 0 {
			s.recordSessionChange(c, state.opened)
		}
		s.revokeSession(location, state)
		s.broadcastFence(location, state)
	}
	s.awaitConfirmations(location, state, sessionWaiter{waiter, cmp.Or(incarnation, state.opened)})
}

// revokeSession ends the latest incarnation. The caller then broadcasts the fence.
func (s *Shard) revokeSession(location uint64, state *session) {
	state.revoked = state.opened
	for _, waiting := range state.waiters {
		s.respondWithError(waiting.waiter, 0, newUnavailableError("the session of location %d changed while it was being confirmed", location))
	}
	state.waiters = nil
}

// broadcastFence tells every shard, this one too, which incarnations of location are opened and revoked.
func (s *Shard) broadcastFence(location uint64, state *session) {
	state.unconfirmed, state.confirmationDeadlineMs = nil, s.elapsedMs+confirmationTimeoutMs
	for _, shardRange := range s.slotMap.Ranges {
		s.sendFence(shardRange.Shard, location, state)
	}
}

func (s *Shard) sendFence(destination command.ShardID, location uint64, state *session) {
	state.unconfirmed = append(state.unconfirmed, destination)
	s.sessions.schedule(state, s.elapsedMs)
	fence := pendingFence{source: s.id, location: location, opened: state.opened, revoked: state.revoked}
	if destination == s.id {
		s.handleFence(fence)
	} else {
		s.sendFenceMessage(destination, messageFence, fence)
	}
}

func (s *Shard) sendFenceMessage(destination command.ShardID, kind messageType, fence pendingFence) {
	message := s.beginMessage(kind, fence.location, s.clock.Value())
	s.sendMessage(destination, codec.AppendUint(codec.AppendUint(message, fence.opened), fence.revoked))
}

func (s *Shard) handleFenceConfirmed(fence pendingFence) {
	state := s.sessions.byLocation[fence.location]
	if state == nil || fence.opened != state.opened || fence.revoked != state.revoked {
		return
	}
	state.unconfirmed = slices.DeleteFunc(state.unconfirmed, func(shard command.ShardID) bool { return shard == fence.source })
	s.sessions.schedule(state, s.elapsedMs)
	s.awaitConfirmations(fence.location, state, sessionWaiter{})
}

// awaitConfirmations adds a caller, unless its waiter is 0, and answers all waiters once every shard that is
// not silent has confirmed, or the deadline has passed. A close succeeds only if every shard has confirmed. An open
// succeeds without them, because the new session can use an account only through a checkout, which fences the old one.
func (s *Shard) awaitConfirmations(location uint64, state *session, added sessionWaiter) {
	if added.waiter != 0 {
		state.waiters = appendWaiter(state.waiters, added)
	}
	if len(state.waiters) == 0 {
		return
	}
	if s.isAwaitingConfirmations(state) {
		s.sessions.awaited[location] = struct{}{}
		return
	}
	for _, waiting := range state.waiters {
		if waiting.closedIncarnation == 0 || len(state.unconfirmed) == 0 {
			s.respond(waiting.waiter, s.describeSession(location, cmp.Or(waiting.closedIncarnation, state.opened), state))
			continue
		}
		refusal := newError(meridianv1.Code_CODE_UNAVAILABLE,
			"incarnation %d of location %d has ended, but may still commit on the shards %v, which have not confirmed that",
			waiting.closedIncarnation, location, state.unconfirmed)
		refusal.RetryAfterMs = silentRetryMs
		s.respondWithError(waiting.waiter, 0, refusal)
	}
	state.waiters = nil
}

func (s *Shard) isAwaitingConfirmations(state *session) bool {
	isAwaited := func(shard command.ShardID) bool { return s.channels.GetSilenceMs(shard) == 0 }
	return s.elapsedMs < state.confirmationDeadlineMs && slices.ContainsFunc(state.unconfirmed, isAwaited)
}

func (s *Shard) describeSession(location, incarnation uint64, state *session) *meridianv1.Response {
	response := s.beginResponse(s.clock.Value())
	response.Session = state.makeResult(location, incarnation)
	return response
}

func (state *session) makeResult(location, incarnation uint64) *meridianv1.SessionResult {
	result := &meridianv1.SessionResult{
		Session: &meridianv1.Session{Location: location, Incarnation: incarnation}, TimeoutMs: uint32(state.timeoutMs),
	}
	for _, shard := range state.unconfirmed {
		result.UnconfirmedShards = append(result.UnconfirmedShards, uint32(shard))
	}
	return result
}

// checkSessions revokes the expired sessions, answers the waiters whose deadline has passed, and forgets the
// revocations that every shard has confirmed, which have no waiter.
func (s *Shard) checkSessions() {
	for _, location := range s.sessions.takeDue(s.elapsedMs, s.sessionGrace.isApplying) {
		state := s.sessions.byLocation[location]
		if state == nil || state.isForgettable() {
			s.sessions.remove(location)
			continue
		}
		if s.sessions.schedule(state, s.elapsedMs); s.hasExpired(state) {
			s.expiredSessionCount++
			s.revokeSession(location, state)
			s.broadcastFence(location, state)
		} else if state.phase == sessionOverdue && s.elapsedMs >= state.expiryMs {
			s.sessions.postpone(state)
		}
		s.awaitConfirmations(location, state, sessionWaiter{})
	}
}

// RevokeAllSessions ends every session, in a shard that was restored from a backup. It fences the sessions
// of other shards' locations too, so that no old lease is usable until their revocations arrive.
func (s *Shard) RevokeAllSessions() {
	for _, open := range s.economy.ListOpenSessions() {
		s.handleFence(pendingFence{source: s.id, location: open.Location, opened: open.Incarnation, revoked: open.Incarnation})
	}
	for _, location := range s.sessions.listLocations() {
		if state := s.sessions.byLocation[location]; state.isLive(state.opened) {
			s.revokeSession(location, state)
			s.broadcastFence(location, state)
		}
	}
}

// ApplyElection gives every session a full timeout, because it could not be renewed during the election.
func (s *Shard) ApplyElection() {
	for _, state := range s.sessions.byLocation {
		s.extendSession(state)
	}
}
