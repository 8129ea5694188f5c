package client

import "time"

const (
	// retiredLinkInterval is the period at which a retired link is checked for calls.
	retiredLinkInterval = 20 * time.Millisecond
	// retiredLinkFactor multiplies Options.FailoverTimeout to give the life of a retired link after the last progress of a large response.
	retiredLinkFactor = 20
)

// handleStopNotice takes the notice of the node of source that it is about to stop. The client moves to another node, and
// keeps source only for the responses that it owes, so no call is interrupted or sent twice.
func (c *Client) handleStopNotice(source *link) {
	switch {
	case source == c.link:
		source.isStopping = true
		c.planRelocation()
	case source.leader.link != source:
	case c.isRenewalLink(source):
		c.closeRenewalLink()
	case !source.leader.isRetired:
		c.leaveLeader(source)
	}
}

// leaveLeader sends no new call on the direct link source.
func (c *Client) leaveLeader(source *link) {
	source.leader.link = nil
	c.suspendLeader(source.leader, c.getElapsedTime())
	c.retireLink(source)
}

// switchHomeLink replaces the home link previous with next, and leaves the calls that were sent on previous to it.
// Session calls, which include subscriptions, are sent again.
func (c *Client) switchHomeLink(previous, next *link) {
	for pending := range c.table.iteratePending {
		if pending.state == stateSent && pending.directLink == nil && pending.kind != kindSession {
			pending.directLink = previous
			c.router.directCallCount++
		}
	}
	c.link = nil
	c.retireLink(previous)
	c.replaceLink(next)
}

// retireLink makes retired a direct link that gets no new call, and closes it once it has none. If it fails, becomes silent or expires
// first, its calls move to the home link.
func (c *Client) retireLink(retired *link) {
	retired.leader = &leader{address: retired.address, link: retired, isRetired: true}
	c.closeIfUnused(retired, c.getElapsedTime()+retiredLinkFactor*c.options.FailoverTimeout)
}

func (c *Client) closeIfUnused(retired *link, expiryTime time.Duration) {
	now, oldestTime := c.getElapsedTime(), never
	for pending := range c.table.iteratePending {
		if pending.directLink == retired {
			oldestTime = min(oldestTime, pending.submitTime)
		}
	}
	if retired.input.hasAdvancedInFrame() {
		retired.receiveTime, expiryTime = now, now+retiredLinkFactor*c.options.FailoverTimeout
	}
	// A client may relocate for another reason just after its node has been paused or cut off.
	silence, pingDelay := now-max(retired.receiveTime, oldestTime), c.getPingDelay()
	hasIgnoredPing := retired.pingTime > retired.receiveTime && now-retired.pingTime >= pingDelay
	if oldestTime == never || now >= expiryTime || hasIgnoredPing && silence >= pingDelayDivisor*pingDelay {
		c.closeDirectLink(retired)
		return
	}
	if silence >= pingDelay && retired.pingTime <= retired.receiveTime {
		retired.pingTime = now
		retired.sendPing()
	}
	time.AfterFunc(retiredLinkInterval, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.closeIfUnused(retired, expiryTime)
	})
}
