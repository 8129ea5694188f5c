package shard

const (
	// Renewals count as delayed while more than 1/overdueSessionDivisor of the live sessions, and at least
	// minOverdueSessionCount, are overdue, and for lateRenewalGraceMs after the renewal of one that was silent at that time.
	overdueSessionDivisor  = 4
	minOverdueSessionCount = 4
	lateRenewalGraceMs     = 5000
	// A session outlives its timeout by at most maxGraceFactor timeouts, and by at most maxGraceMs.
	maxGraceFactor = 5
	maxGraceMs     = 60_000
)

// sessionGrace postpones expiries while live instances cannot reach the shard (journal/design/sessions.md).
//
// A shard can have a leader while its clients are still reconnecting, or are cut off from the cluster. It cannot
// tell one such instance from a dead one, but it sees the pattern: many sessions are overdue together, and then
// overdue ones are renewed. The leader then logs ticks for ApplyGraceTick. No field is replicated state.
type sessionGrace struct {
	// endMs is the value of sharedState.elapsedMs until which the latest late renewal counts.
	endMs uint64
	// outageMs is the value of sharedState.elapsedMs at the latest renewal that found many sessions overdue.
	outageMs uint64
	// isApplying is true during ApplyGraceTick.
	isApplying bool
}

func (state *session) isOverdue(elapsedMs uint64) bool {
	return elapsedMs+state.timeoutMs/2 > state.expiryMs
}

func (state *session) getGraceEndMs() uint64 {
	return state.expiryMs + min(maxGraceFactor*state.timeoutMs, maxGraceMs)
}

// observeRenewal precedes the renewal of state. Only the first late renewal after an outage counts, so an instance that
// always renews late delays no other's expiry.
func (m *sessionManager) observeRenewal(state *session) {
	if state.isOpening || !state.isOverdue(m.elapsedMs) {
		return
	}
	if m.areManyOverdue() {
		m.grace.outageMs = m.elapsedMs
	}
	if state.expiryMs < m.grace.outageMs+state.timeoutMs {
		m.grace.endMs = m.elapsedMs + lateRenewalGraceMs
	}
}

// AreRenewalsDelayed reports whether the leader's next tick should be one for ApplyGraceTick.
func (s *Shard) AreRenewalsDelayed() bool { return s.sessions.areRenewalsDelayed() }

func (m *sessionManager) areRenewalsDelayed() bool {
	return m.elapsedMs < m.grace.endMs || m.areManyOverdue()
}

func (m *sessionManager) areManyOverdue() bool {
	overdueCount := m.table.counts[sessionOverdue]
	liveCount := m.table.counts[sessionRenewed] + overdueCount
	return overdueCount >= minOverdueSessionCount && overdueCount*overdueSessionDivisor > liveCount
}

// ApplyGraceTick is ApplyTick, except that a session expires only once it has also used up its grace period.
func (s *Shard) ApplyGraceTick(elapsedMs uint64) {
	s.sessions.grace.isApplying = true
	s.ApplyTick(elapsedMs)
	s.sessions.grace.isApplying = false
}

func (m *sessionManager) hasExpired(state *session) bool {
	expiryMs := state.expiryMs
	if m.grace.isApplying {
		expiryMs = state.getGraceEndMs()
	}
	return state.isLive(state.opened) && !state.isOpening && m.elapsedMs >= expiryMs
}
