package shard

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// session is the authoritative state of a location's sessions, on the location's shard.
type session struct {
	location uint64
	// opened is the latest incarnation. It is live unless revoked has reached it.
	opened, revoked uint64
	// fenced is a value of revoked that every shard has confirmed. See getFencedIncarnation.
	fenced uint64
	// isOpening is true while the open of the live incarnation waits for its fence. No caller can renew it, so it does not expire.
	isOpening bool
	timeoutMs uint64
	// expiryMs and confirmationDeadlineMs are values of Shard.elapsedMs.
	expiryMs, confirmationDeadlineMs uint64
	// unconfirmed lists the shards that have not confirmed the present revoked, or, once all have, the present opened.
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
		return &session{location: location, opened: revoked, revoked: revoked}
	}
	return nil
}

// newRevokedError tells a client that it has lost all leases of incarnation, which must be able to commit on no shard.
func newRevokedError(location, incarnation uint64) *meridianv1.Error {
	refusal := newError(meridianv1.Code_CODE_SESSION_REVOKED, "incarnation %d of location %d is not the live session", incarnation, location)
	refusal.Account = location
	return refusal
}

// openSession starts a location's next incarnation. The history stores it under the request ID, so
// that a delayed copy cannot replace a later incarnation.
func (s *Shard) openSession(c *command.Command, waiter Waiter) {
	state := s.findSession(c.Actor)
	if s.findAttempt(c) != nil {
		s.respondWithError(waiter, 0, newUnavailableError("request_id %x has a pending attempt with another body", c.RequestID))
		return
	}
	record := s.findStoredResult(c)
	switch {
	case record == nil:
		state = s.startIncarnation(c, state)
		s.awaitSession(state, waiter, makeSessionCall(c, state.opened))
	case record.Error != nil:
		s.respondWithRecord(waiter, record)
	default:
		if state.isLive(record.Result.Epoch) && s.entryVersion >= command.EntryVersion5 {
			state.isOpening = state.isOpening && !c.Flag
			s.extendSession(state)
		}
		s.awaitSession(state, waiter, makeSessionCall(c, record.Result.Epoch))
	}
}

// startIncarnation executes the first copy of the open c. previous is the result of findSession.
func (s *Shard) startIncarnation(c *command.Command, previous *session) *session {
	state := s.sessions.getOrAdd(c.Actor)
	if previous != nil {
		state.opened, state.revoked = previous.opened, previous.revoked
	}
	hasEnded, isFenced := state.opened == state.revoked, state.isFenced(state.opened)
	previousRevoked := state.revoked
	// This also revokes the incarnations that were opened after the cut of a restored backup, of which no shard knows.
	state.opened = max(state.opened, s.identifierFloor)
	s.revokeSession(state)
	state.opened++
	hasStrictFences := s.entryVersion >= command.EntryVersion5
	if hasStrictFences && isFenced {
		state.fenced = state.revoked
	}
	state.timeoutMs, state.isOpening = c.Number, hasStrictFences && !isFenced && !c.Flag
	s.extendSession(state)
	s.recordSessionChange(c, state.opened)
	if hasStrictFences && hasEnded && !isFenced && state.revoked == previousRevoked {
		// The shards that have confirmed this revocation need not confirm it again.
		s.sendFences(state)
	} else {
		s.broadcastFence(state)
	}
	return state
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
		s.awaitSession(state, waiter, makeSessionCall(c, c.Session.Incarnation))
		return
	}
	s.observeRenewal(state)
	state.isOpening = false
	s.extendSession(state)
	if waiter != 0 {
		response := s.beginResponse(s.clock.Value())
		response.Session = state.makeResult(c.Actor, state.opened)
		s.respond(waiter, response)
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
		s.revokeSession(state)
		s.broadcastFence(state)
	}
	s.awaitSession(state, waiter, makeSessionCall(c, cmp.Or(incarnation, state.opened)))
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
			s.revokeSession(state)
			s.broadcastFence(state)
		} else if state.phase == sessionOverdue && s.elapsedMs >= state.expiryMs {
			s.sessions.postpone(state)
		}
		s.answerSessionWaiters(state)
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
			s.revokeSession(state)
			s.broadcastFence(state)
		}
	}
}

// ApplyElection gives every session a full timeout, because it could not be renewed during the election.
func (s *Shard) ApplyElection() {
	for _, state := range s.sessions.byLocation {
		s.extendSession(state)
	}
}
