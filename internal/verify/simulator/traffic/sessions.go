package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const renewalInterval = 400 * time.Millisecond

// location is an account at which game instances run, one after another.
type location struct {
	id uint64
	// session is the latest that was opened, or nil. isLive is false once it is known to have ended.
	session *meridianv1.Session
	isLive  bool
	// waitingOpen is the latest open that ended without a result, or nil.
	waitingOpen *meridianv1.Request
}

func (c *Clients) drawLocation() *location { return c.locations[c.random.IntN(len(c.locations))] }

func newRenewal(session *meridianv1.Session) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}}
}

// maintainSession renews the session of l, or opens the next one, until the clients stop.
func (c *Clients) maintainSession(l *location) {
	if c.isStopped {
		return
	}
	if session := l.session; !l.isLive {
		c.openSession(l)
	} else {
		c.sendOnce(newRenewal(session), func(response *meridianv1.Response) {
			if getClass(response) == classFenced && l.session == session {
				l.isLive = false
			}
		})
	}
	c.Environment.Schedule(c.Environment.DrawDuration(renewalInterval/2, renewalInterval*3/2), func() { c.maintainSession(l) })
}

func (c *Clients) openSession(l *location) {
	if previous := l.session; previous != nil && c.drawChance(0.5) {
		// The replaced instance is still running.
		c.runAfter(c.Environment.DrawDuration(0, renewalInterval), func() { c.sendOnce(newRenewal(previous), func(*meridianv1.Response) {}) })
	}
	open := &meridianv1.OpenSession{Location: l.id, RequestId: c.drawRequestID(), TimeoutMs: []uint32{500, 1500, 10_000}[c.random.IntN(3)]}
	request := &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}
	if l.waitingOpen != nil && c.drawChance(0.7) {
		request = l.waitingOpen.CloneVT()
	}
	l.waitingOpen, request.GetOpenSession().AcceptPartialFence = nil, c.drawChance(0.3)
	learnSession := func(response *meridianv1.Response) {
		if getClass(response) == classUnknown {
			l.waitingOpen = request
		}
		if session := response.GetSession().GetSession(); session.GetIncarnation() > l.session.GetIncarnation() {
			l.session, l.isLive = session, true
			c.startSubscriber(session)
		}
	}
	c.sendWithRetries(request, 1, learnSession)
	if c.drawChance(0.2) {
		c.runAfter(c.Environment.DrawDuration(0, 2*time.Second), func() { c.sendOnce(request, learnSession) })
	}
}

// replaceSession closes a session, or opens the next while it is live, as a restarted instance does.
func (c *Clients) replaceSession(*account) {
	l := c.drawLocation()
	if l.session == nil || c.drawChance(0.7) {
		c.openSession(l)
		return
	}
	closing := &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: l.session}}}
	c.sendOnce(closing, func(*meridianv1.Response) {})
}

func (c *Clients) checkOutAccount(a *account) {
	session := c.drawLocation().session
	if session == nil {
		return
	}
	checkout := &meridianv1.Checkout{AllItems: c.drawChance(0.5)}
	if !checkout.AllItems && len(a.items) > 0 {
		checkout.ItemIds = c.drawItemIDs(a)
	}
	if replaced := c.drawLease(a); replaced != nil {
		checkout.ReplaceEpoch = replaced.epoch
	}
	c.startAction(a, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: checkout}}, c.random.IntN(4))
}

// changeLease extends the lease of a, returns some items or releases it.
func (c *Clients) changeLease(a *account) {
	body := &meridianv1.Action{}
	switch c.random.IntN(3) {
	case 0:
		body.Body = &meridianv1.Action_ExtendLease{ExtendLease: &meridianv1.ExtendLease{ItemIds: c.drawItemIDs(a)}}
	case 1:
		body.Body = &meridianv1.Action_Return{Return: &meridianv1.Return{ItemIds: c.drawItemIDs(a)}}
	default:
		body.Body = &meridianv1.Action_Return{Return: &meridianv1.Return{Release: true}}
	}
	if len(a.leases) > 0 {
		c.sendAction(a, body)
	}
}
