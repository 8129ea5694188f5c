package client

import "time"

// minCopyRetryDelay is the least delay before a refused copy of a renewal is sent again.
const minCopyRetryDelay = 100 * time.Millisecond

// renewalLinkState is the part of Client, under its mutex, that keeps sessions alive during a large transfer.
//
// A renewal waits behind a large request or response on the home link, and replacing that link would restart the transfer.
// So a second link carries a copy of each renewal. A copy does not change the state of its call, and any code but 2xx ends the call.
type renewalLinkState struct {
	// renewalNode owns the link, which is read and closed like a direct link.
	renewalNode leader
	// renewalLinkTime is when the latest such link was opened.
	renewalLinkTime time.Duration
	// hasTransferEnded is set when the home link delivers responses while the renewal link is open.
	// It is cleared when the home link answers a renewal in time, or is replaced.
	hasTransferEnded bool
}

// shouldKeepHomeLink reports whether a failed renewal moves only the renewals. A saturated link always has a transfer
// in progress, so only one transfer may delay the change to another node.
func (c *Client) shouldKeepHomeLink() bool {
	return (!c.hasTransferEnded || !c.book.hasSeveral()) && c.hasLargeTransfer()
}

// hasLargeTransfer reports whether the home link has received part of a frame, or owes the first answer to a large request.
// If the transfer stalls, checkLink replaces the link.
func (c *Client) hasLargeTransfer() bool {
	if c.link == nil {
		return false
	}
	for pending := range c.table.iteratePending {
		if pending.state == stateSent && pending.directLink == nil && pending.lastResponse == nil && len(pending.request) >= fullBatchBytes {
			return true
		}
	}
	return c.link.input.hasLargePartialFrame()
}

func (c *Client) isRenewalLink(target *link) bool { return target.leader == &c.renewalNode }

func (c *Client) replaceRenewalLink(next *link) {
	c.closeRenewalLink()
	c.renewalNode, c.renewalLinkTime = leader{address: next.address, link: next}, c.getElapsedTime()
	next.leader = &c.renewalNode
	for pending := range c.table.iteratePending {
		c.queueRenewalCopy(pending)
	}
	go c.runLink(next)
}

func (c *Client) closeRenewalLink() {
	if c.renewalNode.link != nil {
		c.closeDirectLink(c.renewalNode.link)
	}
}

// updateRenewalLink takes each new session call. It closes the renewal link if the transfer has ended.
func (c *Client) updateRenewalLink(added *call) {
	if c.renewalNode.link != nil && !c.shouldKeepHomeLink() {
		c.closeRenewalLink()
	}
	c.queueRenewalCopy(added)
}

// queueRenewalCopy does nothing unless pending is a renewal and the renewal link is open.
func (c *Client) queueRenewalCopy(pending *call) {
	if target := c.renewalNode.link; target != nil && pending != nil && pending.isRenewal {
		target.sendQueue = append(target.sendQueue, pending.tag)
		target.wakeWriter()
	}
}

func (c *Client) scheduleCopyRetry(tag uint64, retryAfter time.Duration) {
	time.AfterFunc(addJitter(max(minCopyRetryDelay, retryAfter)), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueRenewalCopy(c.table.findCall(tag))
	})
}
