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
	// expiryMs and confirmationDeadlineMs are values of sharedState.elapsedMs.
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

// sessionManager opens, renews, closes and expires the sessions of the shard's locations, and has every shard confirm their ends.
type sessionManager struct {
	*sharedState
	requests *requestResolver
	fences   *fenceManager

	table   sessionTable
	grace   sessionGrace
	batcher fenceBatcher
	// expiredCount is for metrics, and is not replicated state.
	expiredCount uint64
}

// findSession returns the state of location, or nil if it never had a session. That of a location which
// checkSessions has forgotten comes from this shard's own fence, and is not in the sessionTable.
func (m *sessionManager) findSession(location uint64) *session {
	if state := m.table.byLocation[location]; state != nil {
		return state
	}
	if revoked := m.economy.GetRevokedIncarnation(location); revoked != 0 {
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
func (m *sessionManager) openSession(c *command.Command, waiter Waiter) {
	state := m.findSession(c.Actor)
	if m.requests.findAttempt(c) != nil {
		m.respondWithError(waiter, 0, newUnavailableError("request_id %x has a pending attempt with another body", c.RequestID))
		return
	}
	record := m.requests.findStoredResult(c)
	switch {
	case record == nil:
		state = m.startIncarnation(c, state)
		m.awaitSession(state, waiter, makeSessionCall(c, state.opened))
	case record.Error != nil:
		m.requests.respondWithRecord(waiter, record)
	default:
		if state.isLive(record.Result.Epoch) && m.entryVersion >= command.EntryVersion5 {
			state.isOpening = state.isOpening && !c.Flag
			m.extendSession(state)
		}
		m.awaitSession(state, waiter, makeSessionCall(c, record.Result.Epoch))
	}
}

// startIncarnation executes the first copy of the open c. previous is the result of findSession.
func (m *sessionManager) startIncarnation(c *command.Command, previous *session) *session {
	state := m.table.getOrAdd(c.Actor)
	if previous != nil {
		state.opened, state.revoked = previous.opened, previous.revoked
	}
	hasEnded, isFenced := state.opened == state.revoked, state.isFenced(state.opened)
	previousRevoked := state.revoked
	// This also revokes the incarnations that were opened after the cut of a restored backup, of which no shard knows.
	state.opened = max(state.opened, m.identifierFloor)
	m.revokeSession(state)
	state.opened++
	hasStrictFences := m.entryVersion >= command.EntryVersion5
	if hasStrictFences && isFenced {
		state.fenced = state.revoked
	}
	state.timeoutMs, state.isOpening = c.Number, hasStrictFences && !isFenced && !c.Flag
	m.extendSession(state)
	m.recordSessionChange(c, state.opened)
	if hasStrictFences && hasEnded && !isFenced && state.revoked == previousRevoked {
		// The shards that have confirmed this revocation need not confirm it again.
		m.sendFences(state)
	} else {
		m.broadcastFence(state)
	}
	return state
}

// recordSessionChange stores the opening or closing of incarnation in the location's history.
func (m *sessionManager) recordSessionChange(c *command.Command, incarnation uint64) {
	record := m.beginCoordinatorRecord(c, m.issueTransactionID(), m.clock.IssueTimestamp())
	record.Result = m.beginActionResult(record.TransactionId)
	record.Result.Epoch = incarnation
	m.history.Append(record)
}

func (m *sessionManager) renewSession(c *command.Command, waiter Waiter) {
	state := m.table.byLocation[c.Actor]
	if !state.isLive(c.Session.Incarnation) {
		m.awaitSession(state, waiter, makeSessionCall(c, c.Session.Incarnation))
		return
	}
	m.observeRenewal(state)
	state.isOpening = false
	m.extendSession(state)
	if waiter != 0 {
		response := m.beginResponse(m.clock.Value())
		response.Session = state.makeResult(c.Actor, state.opened)
		m.respond(waiter, response)
	}
}

func (m *sessionManager) extendSession(state *session) {
	if m.entryVersion < command.EntryVersion4 {
		state.expiryMs = m.elapsedMs + state.timeoutMs
	} else {
		// The earlier versions had no maximum. The next tick also counts the time between the previous one and now.
		state.timeoutMs = min(state.timeoutMs, command.MaxSessionTimeoutMilliseconds)
		state.expiryMs = m.elapsedMs + MaxTickMs + state.timeoutMs
	}
	m.table.schedule(state, m.elapsedMs)
}

// closeSession revokes the named incarnation. Closing twice succeeds. Before command.EntryVersion4, the incarnation 0
// meant the latest, so that a delayed copy revoked a later session.
func (m *sessionManager) closeSession(c *command.Command, waiter Waiter) {
	location, incarnation, state := c.Actor, c.Session.Incarnation, m.findSession(c.Actor)
	switch {
	case state == nil || incarnation > state.opened:
		m.respondWithError(waiter, m.clock.Value(), newRevokedError(location, incarnation))
		return
	case incarnation == 0 && m.entryVersion >= command.EntryVersion4:
		refusal := newError(meridianv1.Code_CODE_INVALID_ARGUMENT,
			"close_session.session.incarnation is 0, expected the one to revoke: the latest of location %d is %d", location, state.opened)
		refusal.Account, refusal.CurrentEpoch = location, state.opened
		m.respondWithError(waiter, m.clock.Value(), refusal)
		return
	case incarnation != 0 && incarnation < state.opened:
	case state.isLive(state.opened):
		if len(c.Operator) > 0 {
			m.recordSessionChange(c, state.opened)
		}
		m.revokeSession(state)
		m.broadcastFence(state)
	}
	m.awaitSession(state, waiter, makeSessionCall(c, cmp.Or(incarnation, state.opened)))
}

// checkSessions revokes the expired sessions, answers the waiters whose deadline has passed, and forgets the
// revocations that every shard has confirmed, which have no waiter.
func (m *sessionManager) checkSessions() {
	m.batcher.sentMessageCount = 0
	for _, location := range m.table.takeDue(m.elapsedMs, m.grace.isApplying) {
		state := m.table.byLocation[location]
		if state == nil || state.isForgettable() {
			m.table.remove(location)
			continue
		}
		if m.table.schedule(state, m.elapsedMs); m.hasExpired(state) {
			m.expiredCount++
			m.revokeSession(state)
			m.broadcastFence(state)
		} else if state.phase == sessionOverdue && m.elapsedMs >= state.expiryMs {
			m.table.postpone(state)
		}
		m.answerSessionWaiters(state)
	}
}

// RevokeAllSessions ends every session, in a shard that was restored from a backup. It fences the sessions
// of other shards' locations too, so that no old lease is usable until their revocations arrive.
func (s *Shard) RevokeAllSessions() { s.sessions.revokeAllSessions() }

func (m *sessionManager) revokeAllSessions() {
	for _, open := range m.economy.ListOpenSessions() {
		m.fences.handleFence(pendingFence{source: m.id, location: open.Location, opened: open.Incarnation, revoked: open.Incarnation})
	}
	for _, location := range m.table.listLocations() {
		if state := m.table.byLocation[location]; state.isLive(state.opened) {
			m.revokeSession(state)
			m.broadcastFence(state)
		}
	}
}

// ApplyElection gives every session a full timeout, because it could not be renewed during the election.
func (s *Shard) ApplyElection() { s.sessions.extendAllSessions() }

func (m *sessionManager) extendAllSessions() {
	for _, state := range m.table.byLocation {
		m.extendSession(state)
	}
}

func (m *sessionManager) dropForeignSessions() {
	for location := range m.table.byLocation {
		if !m.slots.Contains(command.AccountSlot(location)) {
			m.table.remove(location)
		}
	}
}
