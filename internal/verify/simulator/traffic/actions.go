package traffic

import (
	"bytes"
	"slices"

	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// action is one request ID, over all the attempts that use it.
type action struct {
	actor *account
	body  *meridianv1.Action
	// result is the first committed or rejected response to any attempt, or nil.
	result *meridianv1.Response
}

// sendAction sends body for actor: usually as the instance that holds its lease, if one does, and
// otherwise as a service. The action also names the leases that this instance holds of others.
func (c *Clients) sendAction(actor *account, body *meridianv1.Action, others ...*account) {
	if lease := c.drawLease(actor); lease != nil {
		body.Session, body.Leases = lease.session, []*meridianv1.Lease{{Account: actor.id, Epoch: lease.epoch}}
		for _, other := range others {
			if otherLease := c.drawLease(other); otherLease != nil && otherLease.session.EqualVT(lease.session) {
				body.Leases = append(body.Leases, &meridianv1.Lease{Account: other.id, Epoch: otherLease.epoch})
			}
		}
	}
	c.startAction(actor, body, c.random.IntN(4))
}

func (c *Clients) startAction(actor *account, body *meridianv1.Action, retryCount int) {
	body.Actor, body.RequestId = actor.id, c.drawRequestID()
	started := &action{actor: actor, body: body}
	c.sendWithRetries(newActionRequest(body), retryCount, func(response *meridianv1.Response) { c.recordResult(started, response) })
	if _, refusal := c.compiler.Compile(newActionRequest(body), ""); refusal != nil {
		return
	}
	c.actions = append(c.actions, started)
	// A copy or a resolution that overlaps the first attempt meets it in every phase of the protocol.
	if c.drawChance(0.1) {
		c.runAfter(c.Environment.DrawDuration(0, 10*time.Millisecond), func() { c.repeatAction(started) })
	}
}

func newActionRequest(body *meridianv1.Action) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: body}}
}

// drawEarlierAction returns an action, most often a recent one. It returns nil if there is none.
func (c *Clients) drawEarlierAction() *action {
	if len(c.actions) == 0 {
		return nil
	}
	return c.actions[len(c.actions)-1-c.random.IntN(min(len(c.actions), 1<<c.random.IntN(10)))]
}

// repeatAction resolves an action, or sends it again, unchanged or under the actor's latest lease.
func (c *Clients) repeatAction(repeated *action) {
	if repeated == nil {
		return
	}
	if c.drawChance(0.3) {
		c.resolveAction(repeated, 0)
		return
	}
	body := repeated.body
	if lease := repeated.actor.getLiveLease(); lease != nil && len(body.Leases) == 1 && c.drawChance(0.5) {
		body = body.CloneVT()
		body.Session, body.Leases[0].Epoch = lease.session, lease.epoch
	}
	c.sendOnce(newActionRequest(body), func(response *meridianv1.Response) { c.recordResult(repeated, response) })
}

func (c *Clients) resolveAction(resolved *action, retryCount int) {
	resolve := &meridianv1.ResolveRequest{Actor: resolved.actor.id, RequestId: resolved.body.RequestId}
	request := &meridianv1.Request{Body: &meridianv1.Request_ResolveRequest{ResolveRequest: resolve}}
	c.sendWithRetries(request, retryCount, func(response *meridianv1.Response) { c.recordResult(resolved, response) })
}

// getResolver returns the credential of whoever sent the action, so that its closure is final.
func (c *Clients) getResolver(resolve *meridianv1.ResolveRequest) *meridianv1.Credential {
	if slices.ContainsFunc(c.actions, func(a *action) bool { return a.body.Session == nil && bytes.Equal(a.body.RequestId, resolve.RequestId) }) {
		return &meridianv1.Credential{Id: 1, Name: "service", Role: meridianv1.Role_ROLE_SERVICE}
	}
	return &meridianv1.Credential{Id: 2, Name: "instance", Role: meridianv1.Role_ROLE_INSTANCE}
}

// recordResult checks that a request ID never has two results, and learns from the first.
func (c *Clients) recordResult(a *action, response *meridianv1.Response) {
	switch class := getClass(response); {
	case class == classFenced && c.drawChance(0.5):
		c.refreshAccount(a.actor)
	case class != classOK && class != classRejected:
	case a.result == nil:
		a.result = response
		c.learnFromResult(a)
		c.continueContract(a)
	case !a.result.EqualVT(response):
		c.Fail("request %x of actor %d has two results: {%v} and {%v}", a.body.RequestId, a.actor.id, a.result, response)
	}
}

// ResolveActions asks for the result of every action that has none, and asks again for some that have.
// It retries until it has them all.
func (c *Clients) ResolveActions() {
	for _, a := range c.actions {
		if a.result == nil || c.drawChance(0.2) {
			c.resolveAction(a, unlimitedRetries)
		}
	}
}
