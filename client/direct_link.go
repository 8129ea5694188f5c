package client

import (
	"slices"
	"time"
)

const (
	// A call is overdue on a direct link after overdueRoundTripCount round trips, and no sooner than minOverdueDelay.
	overdueRoundTripCount = 10
	minOverdueDelay       = 250 * time.Millisecond
	// A leader is avoided for minSuspension after a failure. That doubles, up to maxSuspension, while failures recur.
	minSuspension = time.Second
	maxSuspension = time.Minute
	// dialInterval spaces the handshakes of a client, since thousands may start together.
	dialInterval = 50 * time.Millisecond
)

// leader is a node that leads a shard. It is under the client's mutex.
//
// Its direct link has no failover and no pings. Whatever goes wrong, be it a dead node, a partition or an overload,
// shows as a 2xx code or an overdue call. The calls then take the home link, as all do until resumeTime.
type leader struct {
	address string
	// link is nil until a dial has succeeded.
	link *link
	// resumeTime is when the last suspension, which lasts for suspension, ends.
	resumeTime, suspension time.Duration
	// isRetired marks the owner of a link that the client is leaving, whose calls are never overdue.
	isRetired bool
}

// usesLink reports whether the present attempt of the call belongs to target.
func (c *call) usesLink(target *link) bool {
	return c.directLink == target || c.directLink == nil && target.leader == nil
}

// endAttempt takes any call whose attempt has been answered or abandoned.
func (r *router) endAttempt(ended *call) {
	if ended.directLink != nil {
		ended.directLink = nil
		r.directCallCount--
	}
}

// setLeaders replaces the leaders, and keeps the links of those that remain.
func (c *Client) setLeaders(addresses []string) {
	previous := c.router.leaders
	c.router.leaders = make([]*leader, len(addresses))
	for index, address := range addresses {
		if known := slices.IndexFunc(previous, func(l *leader) bool { return l.address == address }); known >= 0 {
			c.router.leaders[index] = previous[known]
			previous = slices.Delete(previous, known, known+1)
		} else {
			c.router.leaders[index] = &leader{address: address}
		}
	}
	for _, removed := range previous {
		if removed.link != nil {
			c.closeDirectLink(removed.link)
		}
	}
}

// dialNextLeader connects to a leader that has no link, and afterwards to the next.
func (c *Client) dialNextLeader(now time.Duration) {
	r := &c.router
	if r.isDialing || c.isClosed || !r.isWorthwhile(now) {
		return
	}
	// Each client starts behind its home node, so that their handshakes spread over the nodes.
	homeIndex := slices.IndexFunc(r.leaders, func(l *leader) bool { return l.address == r.homeAddress })
	for offset := range r.leaders {
		if next := r.leaders[(homeIndex+1+offset)%len(r.leaders)]; next.link == nil && now >= next.resumeTime && next.address != r.homeAddress {
			r.isDialing = true
			time.AfterFunc(addJitter(dialInterval), func() { c.dialLeader(next) })
			return
		}
	}
}

func (c *Client) dialLeader(target *leader) {
	dialed, err := c.dialLink(c.lifetime, target.address)
	now := c.getElapsedTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch c.router.isDialing = false; {
	case err != nil:
		target.suspend(now)
	case !slices.Contains(c.router.leaders, target):
		dialed.cancel()
	default:
		target.link, dialed.leader = dialed, target
		c.startLink(dialed)
	}
	c.dialNextLeader(now)
}

func (l *leader) suspend(now time.Duration) {
	if now < l.resumeTime {
		return
	}
	// A leader that has worked for several times as long as it was last avoided starts anew.
	if now-l.resumeTime > 4*l.suspension {
		l.suspension = 0
	}
	l.suspension = min(max(minSuspension, 2*l.suspension), maxSuspension)
	l.resumeTime = now + addJitter(l.suspension)
}

func (c *Client) suspendLeader(failed *leader, now time.Duration) {
	failed.suspend(now)
	c.router.invalidateRoutes()
}

// closeDirectLink closes failed, and moves its calls to the home link.
func (c *Client) closeDirectLink(failed *link) {
	if failed.leader.link != failed {
		return
	}
	failed.cancel()
	failed.wakeWriter()
	failed.leader.link = nil
	c.suspendLeader(failed.leader, c.getElapsedTime())
	for pending := range c.table.iteratePending {
		if pending.directLink == failed {
			c.queueCall(pending)
		}
	}
	c.wakeWriter()
}

func (r *router) getOverdueDelay() time.Duration {
	return max(minOverdueDelay, overdueRoundTripCount*r.roundTrip)
}

// recallOverdueCalls queues the overdue calls of direct links for the home link. timerDelay is how late it runs.
// It returns the time at which to run again.
func (c *Client) recallOverdueCalls(now, timerDelay time.Duration) time.Duration {
	r := &c.router
	if r.directCallCount == 0 {
		return never
	}
	if r.directCallCount == c.table.pendingCount {
		c.recordProgress(now) // The home link owes no answer.
	}
	overdueDelay := r.getOverdueDelay()
	if timerDelay > overdueDelay/4 { // This process was paused or starved, so responses may be waiting unread.
		r.overdueScanTime = now + overdueDelay/4
	}
	if now < r.overdueScanTime {
		return r.overdueScanTime
	}
	oldestTime := now
	for pending := range c.table.iteratePending {
		switch {
		case pending.directLink == nil || pending.directLink.leader.isRetired:
		case now-pending.submitTime < overdueDelay:
			oldestTime = min(oldestTime, pending.submitTime)
		default:
			c.suspendLeader(pending.directLink.leader, now)
			c.queueCall(pending)
		}
	}
	r.overdueScanTime = max(oldestTime+overdueDelay, now+time.Duration(len(c.table.calls))*scanDelayPerCall/10)
	return r.overdueScanTime
}
