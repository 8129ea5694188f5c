package client

import "time"

// minCopyRetryDelay is the least delay before a refused copy of a renewal is sent again.
const minCopyRetryDelay = 100 * time.Millisecond

// renewalLinkState is the part of Client, under its mutex, that keeps sessions alive during a large transfer.
//
// A renewal waits behind a large request or response on the home link, and replacing that link would restart the transfer.
// So a second link carries a copy of each renewal. A copy does not change the state of its call, and any code but 2xx ends the call.
// The second link becomes the home link when the transfer ends, before the next has made progress. The client thus leaves a
// saturated link after one transfer, and loses no time if the next link is no faster (journal/bugs/consecutive-large-transfers.md).
type renewalLinkState struct {
	// renewalNode owns the link, which is read and closed like a direct link.
	renewalNode leader
	// renewalLinkTime is when the latest such link was opened.
	renewalLinkTime time.Duration
	// uploadTag and uploadAttemptCount identify the one large request for which the change of node waits. uploadTag may be 0.
	uploadTag          uint64
	uploadAttemptCount int
}

// isUploading reports whether the home link owes the answer to a large request.
func (c *call) isUploading() bool {
	return c.state == stateSent && c.directLink == nil && len(c.request) >= minLargeTransferBytes
}

// findOldestUpload returns nil if no call is uploading.
func (c *Client) findOldestUpload() (oldest *call) {
	for pending := range c.table.iteratePending {
		if pending.isUploading() && (oldest == nil || pending.submitTime < oldest.submitTime) {
			oldest = pending
		}
	}
	return oldest
}

// hasLargeTransfer reports whether a large request or response is under way on the home link. If it stalls, checkLink replaces the link.
func (c *Client) hasLargeTransfer() bool {
	return c.link != nil && (c.link.input.hasLargePartialFrame() || c.findOldestUpload() != nil)
}

// selectUpload sets uploadTag, unless it is set or no call is uploading.
func (c *Client) selectUpload() {
	if c.uploadTag != 0 {
		return
	}
	if oldest := c.findOldestUpload(); oldest != nil {
		c.uploadTag, c.uploadAttemptCount = oldest.tag, oldest.attemptCount
	}
}

// promoteRenewalLink makes the renewal link the home link, if the transfer that it was opened for has ended.
func (c *Client) promoteRenewalLink() {
	next := c.renewalNode.link
	if next == nil || !c.book.hasSeveral() || c.link.input.hasLargePartialFrame() {
		return
	}
	c.selectUpload()
	if upload := c.table.findCall(c.uploadTag); upload != nil && upload.isUploading() && upload.attemptCount == c.uploadAttemptCount {
		return
	}
	c.renewalNode, next.leader, next.sendQueue = leader{}, nil, nil
	c.replaceLink(next)
}

func (c *Client) isRenewalLink(target *link) bool { return target.leader == &c.renewalNode }

func (c *Client) replaceRenewalLink(next *link) {
	if c.renewalNode.link == nil {
		c.uploadTag = 0
	}
	c.selectUpload()
	c.closeRenewalLink()
	c.renewalNode, c.renewalLinkTime = leader{address: next.address, link: next}, c.getElapsedTime()
	next.leader = &c.renewalNode
	for pending := range c.table.iteratePending {
		c.queueRenewalCopy(pending)
	}
	c.startLink(next)
}

func (c *Client) closeRenewalLink() {
	if c.renewalNode.link != nil {
		c.closeDirectLink(c.renewalNode.link)
	}
}

// updateRenewalLink takes each new renewal. A large request may have ended without a response, and a client with one address
// has no use for the renewal link after the transfer.
func (c *Client) updateRenewalLink(addedTag uint64) {
	if c.promoteRenewalLink(); c.renewalNode.link != nil && !c.hasLargeTransfer() {
		c.closeRenewalLink()
	}
	c.queueRenewalCopy(c.table.findCall(addedTag))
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
