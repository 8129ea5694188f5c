package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const sessionTimeout = 10 * time.Second

// openSessions opens sessionCount sessions on the first shard.
func (c *testCluster) openSessions(sessionCount int) (sessions []*meridianv1.Session) {
	for range sessionCount {
		open := &meridianv1.OpenSession{Location: c.newAccount(c.slotMap.Ranges[0].Slots), RequestId: c.newRequestID()}
		sessions = append(sessions, c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session)
	}
	return sessions
}

func (c *testCluster) requireRenewalCode(session *meridianv1.Session, expected meridianv1.Code) {
	c.t.Helper()
	call := c.waitForReply(c.start(&meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}}), time.Second)
	if code := call.response.Error.GetCode(); code != expected {
		c.t.Fatalf("renewal of %v at %v: %v, expected %v", session, c.runtime.MonotonicTime(), code, expected)
	}
}

// renewSessions renews sessions once a second for duration.
func (c *testCluster) renewSessions(sessions []*meridianv1.Session, duration time.Duration) {
	c.t.Helper()
	for range duration / time.Second {
		for _, session := range sessions {
			c.requireRenewalCode(session, meridianv1.Code_CODE_OK)
		}
		c.environment.RunFor(time.Second)
	}
}

func TestSessionsSurviveSlowReconnectionAndDeadSessionExpires(t *testing.T) {
	c := newTestCluster(t)
	live, dead := c.openSessions(12), c.openSessions(1)[0]
	c.environment.RunFor(2 * sessionTimeout)
	for index := range live {
		c.renewSessions(live[:index+1], time.Second)
	}
	c.renewSessions(live, sessionTimeout/2)
	c.requireRenewalCode(dead, meridianv1.Code_CODE_SESSION_REVOKED)
}

func TestDeadMinorityExpiresAfterOneTimeout(t *testing.T) {
	c := newTestCluster(t)
	dead, live := c.openSessions(5), c.openSessions(20)
	c.renewSessions(live, sessionTimeout)
	for _, session := range dead {
		c.requireRenewalCode(session, meridianv1.Code_CODE_SESSION_REVOKED)
	}
}

func TestGracePeriodEndsIfAllInstancesAreDead(t *testing.T) {
	c := newTestCluster(t)
	dead := c.openSessions(8)
	c.environment.RunFor(6*sessionTimeout + time.Second)
	for _, session := range dead {
		c.requireRenewalCode(session, meridianv1.Code_CODE_SESSION_REVOKED)
	}
}

func TestOwnStallCountsOnlyBrieflyAgainstPeers(t *testing.T) {
	c := newTestCluster(t)
	c.holdWallet()
	server := c.groups[1].server
	server.ticks.lastTime -= time.Second
	c.environment.RunFor(tickInterval)
	if waitTime := time.Duration(server.shard.Channels().GetWaitedMs(2)) * time.Millisecond; waitTime != maxBusyTickTime {
		t.Errorf("the peer has been awaited for %v after a stall of 1 s, expected %v", waitTime, maxBusyTickTime)
	}
}
