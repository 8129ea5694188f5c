package shardserver

import (
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// A hint is a read or a query that the leader serves without a confirmation of its leadership. Its answer is committed state
// that may be outdated, so a query uses it only to learn where to look. See journal/design/hints.md.

// queueHint has the apply queue serve an admitted call. The caller holds the mutex.
func (p *proposer) queueHint(call routing.Call) {
	if p.hints = append(p.hints, call); len(p.hints) == 1 {
		p.server.post(p.server.serveHints)
	}
}

// takeHints exchanges the emptied slice spare for the waiting hints.
func (p *proposer) takeHints(spare []routing.Call) (calls []routing.Call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	calls, p.hints = p.hints, spare
	return calls
}

func (s *Server) serveHints() {
	// After the end of a period of leadership, setLeadership has taken the calls.
	if s.leadership == 0 || s.deferDuringHandOver(s.serveHints) {
		return
	}
	calls := s.proposer.takeHints(s.reads.spareCalls)
	s.serveConfirmedReads(calls)
	clear(calls)
	s.reads.spareCalls = calls[:0]
	s.flushOutput()
}
