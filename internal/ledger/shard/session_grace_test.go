package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const graceTestTimeoutMs, graceTestTickMs = 5000, 100

// runLeaderTick logs the type of tick that the leader of shard 1 would choose.
func (c *testCluster) runLeaderTick() {
	if s := c.shards[1]; s.AreRenewalsDelayed() {
		s.applyEntry(func() { s.ApplyGraceTick(graceTestTickMs) })
	} else {
		c.tick(1, graceTestTickMs)
	}
	c.deliverAmong()
}

func (c *testCluster) openGraceTestSessions(count int) []*meridianv1.Session {
	return c.openSessions(count, func() uint32 { return graceTestTimeoutMs })
}

// requireTimelyExpiry opens a session that is never renewed, and renews live every renewalIntervalMs until that one has expired.
func (c *testCluster) requireTimelyExpiry(live *meridianv1.Session, renewalIntervalMs int) {
	c.t.Helper()
	const maxExpiryMs = graceTestTimeoutMs + 500
	dead, elapsedMs := c.openGraceTestSessions(1)[0], 0
	for isLive := true; isLive && elapsedMs < 2*maxGraceMs; {
		c.runLeaderTick()
		if elapsedMs += graceTestTickMs; elapsedMs%renewalIntervalMs == 0 {
			c.execute(newRenewal(live))
		}
		ended, opened := c.shards[1].GetLiveIncarnations(dead.Location)
		isLive = ended < opened
	}
	if elapsedMs < graceTestTimeoutMs || elapsedMs > maxExpiryMs {
		c.t.Errorf("with renewalIntervalMs %d, the other session expired after %d ms, expected %d to %d", renewalIntervalMs, elapsedMs, graceTestTimeoutMs, maxExpiryMs)
	}
}

func TestLateRenewalDoesNotDelayTheExpiryOfAnotherSession(t *testing.T) {
	for _, renewalIntervalMs := range []int{1000, 3500} {
		c := newTestCluster(t)
		c.requireTimelyExpiry(c.openGraceTestSessions(1)[0], renewalIntervalMs)
	}
}

func TestLateRenewalsDoNotProlongTheGraceOfAnOutage(t *testing.T) {
	const renewalIntervalMs = 3500
	c := newTestCluster(t)
	late := c.openGraceTestSessions(minOverdueSessionCount)[0]
	for range 5 {
		for range renewalIntervalMs / graceTestTickMs {
			c.runLeaderTick()
		}
		c.execute(newRenewal(late))
	}
	c.requireTimelyExpiry(late, renewalIntervalMs)
}
