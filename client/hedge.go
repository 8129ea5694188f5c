package client

import "time"

const (
	// A hedge costs one token. An answer earns hedgeTokensPerAnswer, up to maxHedgeTokens, so hedges cannot multiply an overload.
	hedgeTokensPerAnswer = 0.1
	maxHedgeTokens       = 256
)

// hedger is the part of Client, under its mutex, that sends an overdue call again through a second node. The request ID makes
// that safe, and a success from either node ends the call.
type hedger struct {
	// node owns the second link, which is read and closed like a direct link.
	node      leader
	isDialing bool
	tokens    float64
}

func (h *hedger) addAnswer() { h.tokens = min(maxHedgeTokens, h.tokens+hedgeTokensPerAnswer) }

// hedgeOverdueCalls returns the time at which to run again.
func (c *Client) hedgeOverdueCalls(now time.Duration) time.Duration {
	h, delay := &c.hedger, c.options.HedgeDelay
	if delay == 0 || c.link == nil || now < h.node.resumeTime {
		return never
	}
	if h.node.link != nil && h.node.link.address == c.link.address {
		c.closeDirectLink(h.node.link)
	}
	target := h.node.link
	if target == nil {
		c.dialHedgeLink()
		return never
	}
	oldestTime := now
	for pending := range c.table.iteratePending {
		switch {
		case pending.kind == kindSession || pending.directLink != nil || pending.attemptCount > 1:
		case pending.state == stateQueued || now-pending.submitTime < delay:
			oldestTime = min(oldestTime, max(pending.submitTime, now-delay/2))
		case pending.state == stateSent && h.tokens >= 1:
			h.tokens--
			pending.attemptCount++
			c.queueHedge(pending.tag)
		}
	}
	return oldestTime + delay
}

func (c *Client) isHedgeLink(target *link) bool { return target.leader == &c.hedger.node }

// queueHedge sends a copy, which does not change the state of the call with tag.
func (c *Client) queueHedge(tag uint64) {
	if target := c.hedger.node.link; target != nil {
		target.sendQueue = append(target.sendQueue, tag)
		target.wakeWriter()
	}
}

// retryHedge takes a 2xx code for a copy.
func (c *Client) retryHedge(tag uint64) {
	if c.hedger.tokens < 1 {
		return
	}
	c.hedger.tokens--
	time.AfterFunc(addJitter(c.options.Retry.MinBackoff), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.queueHedge(tag)
	})
}

func (c *Client) dialHedgeLink() {
	h := &c.hedger
	if h.isDialing || !c.book.hasSeveral() {
		return
	}
	h.isDialing = true
	addresses := c.book.listOthers(c.link.address)
	go func() {
		dialed, err := c.dialAnyAddress(c.lifetime, addresses, outageDialStagger)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if h.isDialing = false; err != nil {
			h.node.suspend(c.getElapsedTime())
			return
		}
		h.node.address, h.node.link, dialed.leader = dialed.address, dialed, &h.node
		go c.runLink(dialed)
	}()
}
