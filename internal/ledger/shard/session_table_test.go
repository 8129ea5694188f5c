package shard

import (
	"math/rand/v2"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (c *testCluster) openSessions(count int, timeoutMs func() uint32) (sessions []*meridianv1.Session) {
	for range count {
		request := c.newOpenSession(c.newAccount(1, 0))
		request.GetOpenSession().TimeoutMs, c.shards[1].records = timeoutMs(), nil
		sessions = append(sessions, c.execute(request).Session.Session)
		c.tick(1, 0) // It resets the count of fenceBatcher.
	}
	return sessions
}

func newRenewal(session *meridianv1.Session) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}}
}

func TestTickFindsWhatAScanOfAllSessionsFinds(t *testing.T) {
	c, random := newTestCluster(t), rand.New(rand.NewPCG(1, 2))
	sessions, s := c.openSessions(200, func() uint32 { return 1000 + random.Uint32N(4000) }), c.shards[1]
	for step := range 400 {
		for range 10 - step/40 {
			c.submit(newRenewal(sessions[random.IntN(len(sessions))]))
		}
		if step%70 == 0 {
			s.restart()
		}
		liveBefore := map[*session]bool{}
		for _, state := range s.sessions.table.byLocation {
			liveBefore[state] = state.isLive(state.opened)
		}
		isGraceTick := step%130 < 120
		s.applyEntry(func() { map[bool]func(uint64){true: s.ApplyGraceTick, false: s.ApplyTick}[isGraceTick](100) })
		c.deliverAmong()
		var expectedCounts [sessionPhaseCount]int
		for _, state := range s.sessions.table.byLocation {
			endMs := map[bool]uint64{true: state.getGraceEndMs(), false: state.expiryMs}[isGraceTick]
			switch isLive := state.isLive(state.opened); {
			case isLive != (liveBefore[state] && s.elapsedMs < endMs):
				t.Fatalf("at %d ms, a session that ends at %d ms has isLive %t", s.elapsedMs, endMs, isLive)
			case !isLive:
				expectedCounts[sessionEnded]++
			case state.isOverdue(s.elapsedMs):
				expectedCounts[sessionOverdue]++
			default:
				expectedCounts[sessionRenewed]++
			}
		}
		if s.sessions.table.counts != expectedCounts {
			t.Fatalf("counts %v at %d ms, expected %v", s.sessions.table.counts, s.elapsedMs, expectedCounts)
		}
	}
}

func TestUsedFencesStayResidentThroughCheckpoints(t *testing.T) {
	const locationCount, usedCount = 50_000, 40_000
	s := newTestCluster(t).shards[2]
	for location := range uint64(locationCount) {
		s.economy.FenceSessions(location+1, 1, 0)
	}
	for range 3 {
		for location := range uint64(usedCount) {
			s.economy.IsDraining(location + 1)
		}
		s.saveCheckpoint()
	}
	if residentCount := s.economy.Usage().LocationCount; residentCount != usedCount {
		t.Fatalf("%d resident fences, expected the %d that are in use", residentCount, usedCount)
	}
}

func TestSessionsWhoseFencesAreNotResidentStayOpenUntilRevoked(t *testing.T) {
	const locationCount = 40_000
	c := newTestCluster(t)
	s := c.shards[2]
	for location := range uint64(locationCount) {
		s.economy.FenceSessions(location+1, 1, 0)
	}
	for _, step := range []func(){s.saveCheckpoint, s.restart} {
		step()
		if residentCount, openCount := s.economy.Usage().LocationCount, len(s.economy.ListOpenSessions()); residentCount == locationCount || openCount != locationCount {
			t.Fatalf("%d resident and %d open sessions, expected fewer than %d and all", residentCount, openCount, locationCount)
		}
	}
	c.execute(c.newCheckout(c.newAccount(2, 0), &meridianv1.Session{Location: locationCount, Incarnation: 1}, 0))
}
