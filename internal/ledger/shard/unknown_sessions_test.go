package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestCheckoutUnderUnopenedSessionIsRefused(t *testing.T) {
	c := newTestCluster(t)
	location := c.newAccount(1, 0)
	c.execute(c.newOpenSession(location))
	for _, session := range []*meridianv1.Session{{Location: location, Incarnation: 2}, {Location: c.newAccount(1, 0), Incarnation: 1}} {
		checkouts := []*meridianv1.Request{c.newCheckout(c.newAccount(1, 0), session, 0), c.newCheckout(c.newAccount(2, 0), session, 0)}
		for _, checkout := range checkouts {
			waiter := c.submit(checkout)
			c.deliverAmong()
			c.requireCode(waiter, meridianv1.Code_CODE_NOT_FOUND)
		}
		// The refusal is not stored.
		c.execute(c.newOpenSession(session.Location))
		for _, checkout := range checkouts {
			c.execute(checkout)
		}
	}
}

func TestCheckoutUnderSessionThatHasNotReachedItsShardIsRetried(t *testing.T) {
	c := newTestCluster(t)
	session := &meridianv1.Session{Location: c.newAccount(1, 0), Incarnation: 1}
	checkout := c.newCheckout(c.newAccount(2, 0), session, 0)
	c.submit(c.newOpenSession(session.Location))
	waiter := c.submit(checkout)
	c.deliverAmong()
	c.requireCode(waiter, meridianv1.Code_CODE_UNAVAILABLE)
	c.execute(checkout)
}

func TestRefusalOfUnopenedSessionDoesNotAnswerCopyWithAnotherSession(t *testing.T) {
	c := newTestCluster(t)
	session := c.execute(c.newOpenSession(c.newAccount(1, 0))).Session.Session
	valid := c.newCheckout(c.newAccount(2, 0), session, 0)
	invalid := valid.CloneVT()
	invalid.GetAction().Session.Incarnation++
	first, joiner := c.submit(invalid), c.submit(valid)
	c.deliverAmong()
	c.requireCode(first, meridianv1.Code_CODE_NOT_FOUND)
	c.requireCode(joiner, meridianv1.Code_CODE_UNAVAILABLE)
}

func TestCheckoutUnderSessionThatARestoreHasLostIsFenced(t *testing.T) {
	c := newTestCluster(t)
	session := &meridianv1.Session{Location: c.newAccount(1, 0), Incarnation: 7}
	for _, s := range c.shards {
		s.SetIdentifierFloor(1000)
	}
	waiter := c.submit(c.newCheckout(c.newAccount(2, 0), session, 0))
	c.deliverAmong()
	c.requireCode(waiter, meridianv1.Code_CODE_SESSION_REVOKED)
}
