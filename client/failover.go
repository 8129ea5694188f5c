package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// dialStagger is how long a dial runs alone before the next address is tried beside it. A paused
	// node still accepts TCP connections, so only a timeout reveals it.
	dialStagger        = 250 * time.Millisecond
	minReconnectDelay  = 20 * time.Millisecond
	maxReconnectDelay  = 500 * time.Millisecond
	maxFailoverShift   = 4
	failoverResetDelay = 3 * time.Second
	// preferredProbeDelay is the least time between attempts to return to the preferred address.
	preferredProbeDelay = 10 * time.Second
)

// failoverState is the part of Client, under its mutex, that chooses the node.
//
// A paused node and a node that is cut off from its peers look alike from here: calls wait and no shard
// answers any of them. The client then dials the other nodes while it keeps the old link, and switches
// only if the old link is still stalled when a new one is ready. A false suspicion costs one handshake.
type failoverState struct {
	link         *link
	isConnecting bool
	isProbing    bool
	// connectError is why the latest round of dials failed, or nil.
	connectError error
	// linkChanged is closed and replaced when link or connectError changes.
	linkChanged chan struct{}
	// stallStartTime is the latest of: the last answer from a shard, the last time when no call was
	// pending, and the last change of link.
	stallStartTime      time.Duration
	failoverTime        time.Duration
	recentFailoverCount int
	preferredProbeTime  time.Duration
}

// WaitUntilConnected blocks until the client has a connection. It fails at once if the cluster refuses
// the credentials, and otherwise when ctx ends or Options.RequestTimeout has passed.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.options.RequestTimeout)
	defer cancel()
	for {
		c.mutex.Lock()
		isConnected, isClosed, err, changed := c.link != nil, c.isClosed, c.connectError, c.linkChanged
		c.mutex.Unlock()
		switch {
		case isConnected:
			return nil
		case isClosed:
			return ErrClosed
		case isCredentialError(err):
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("no connection to %v: %w", c.addresses, ctx.Err()), err)
		}
	}
}

// Address returns the node to which the client is connected, or "".
func (c *Client) Address() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link == nil {
		return ""
	}
	return c.link.address
}

// isCredentialError reports whether a dial failed on the token or on the node's certificate.
func isCredentialError(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return isCertificateError || getCodeClass(GetCode(err)) == classRefused
}

// checkStall starts a failover if the link has stalled, and returns the time of the next check.
func (c *Client) checkStall(now time.Duration) time.Duration {
	timeout := c.options.FailoverTimeout << c.recentFailoverCount
	if now-c.failoverTime > 2*timeout+failoverResetDelay {
		c.recentFailoverCount, timeout = 0, c.options.FailoverTimeout
	}
	if len(c.addresses) == 1 {
		timeout = c.options.FailoverTimeout << maxFailoverShift // Only the TCP connection can be replaced.
	}
	if deadline := max(c.stallStartTime, c.failoverTime) + timeout; now < deadline {
		return deadline
	}
	if c.link != nil && !c.isConnecting {
		c.failoverTime, c.recentFailoverCount = now, min(c.recentFailoverCount+1, maxFailoverShift)
		if len(c.addresses) == 1 {
			c.startConnecting(c.addresses)
		} else {
			c.startConnecting(removeAddress(c.addresses, c.link.address))
		}
	}
	return now + maintenanceInterval
}

// checkPreferredAddress moves the client back after a failover, so that load stays spread over the nodes.
func (c *Client) checkPreferredAddress(now time.Duration) {
	if now >= c.preferredProbeTime && c.link.address != c.addresses[0] && !c.isProbing {
		c.preferredProbeTime = now + addJitter(preferredProbeDelay)
		c.isProbing = true
		go c.probePreferredAddress()
	}
}

func (c *Client) probePreferredAddress() {
	dialed, err := c.dialLink(c.lifetime, c.addresses[0])
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isProbing = false; err == nil && !c.isClosed {
		c.replaceLink(dialed)
	}
}

// dropLink reconnects after a read or write error on failed, preferring the other nodes.
func (c *Client) dropLink(failed *link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link == failed {
		c.replaceLink(nil)
		c.startConnecting(append(removeAddress(c.addresses, failed.address), failed.address))
	}
}

// replaceLink closes the current link and queues again what was sent on it. next may be nil.
func (c *Client) replaceLink(next *link) {
	if c.link != nil {
		c.link.cancel()
		c.link.wakeWriter()
	}
	now := c.getElapsedTime()
	c.link, c.stallStartTime, c.preferredProbeTime = next, now, now+addJitter(preferredProbeDelay)
	c.setConnectError(nil)
	if next == nil {
		return
	}
	for pending := range c.table.iteratePending {
		if pending.state == stateSent || pending.state == stateAwaitingRetry && pending.lastCode != meridianv1.Code_CODE_OVERLOADED {
			c.queueCall(pending)
		}
	}
	go c.runWriter(next)
	go c.runReader(next)
	c.wakeWriter()
}

func (c *Client) setConnectError(err error) {
	c.connectError = err
	close(c.linkChanged)
	c.linkChanged = make(chan struct{})
}

func (c *Client) startConnecting(addresses []string) {
	if !c.isConnecting && !c.isClosed {
		c.isConnecting = true
		go c.runConnector(addresses, c.stallStartTime)
	}
}

// runConnector dials until the client has a link. It keeps an existing link that has made progress
// since stallStartTime.
func (c *Client) runConnector(addresses []string, stallStartTime time.Duration) {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		dialed, err := c.dialAnyAddress(addresses)
		if c.finishConnecting(dialed, err, stallStartTime) {
			return
		}
		if isCredentialError(err) {
			c.failCalls(meridianv1.Code_CODE_UNAUTHENTICATED, err.Error(), func(*call) bool { return true })
		}
		select {
		case <-time.After(addJitter(delay)):
		case <-c.lifetime.Done():
		}
		addresses = c.addresses
	}
}

func (c *Client) finishConnecting(dialed *link, err error, stallStartTime time.Duration) (isFinished bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case err != nil && c.link == nil && !c.isClosed:
		c.setConnectError(err)
		return false
	case err != nil:
	case c.isClosed || c.link != nil && c.stallStartTime != stallStartTime:
		dialed.cancel()
	default:
		c.replaceLink(dialed)
	}
	c.isConnecting = false
	return true
}

// dialAnyAddress tries addresses in order, overlapping slow dials, and returns the first link. Its error
// is a credential error only if a node of the cluster refused the token or no node passed verification.
func (c *Client) dialAnyAddress(addresses []string) (*link, error) {
	type dialResult struct {
		link *link
		err  error
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	results, returned := make(chan dialResult), make(chan struct{})
	defer close(returned)
	var lastErr error
	for runningCount := 0; runningCount > 0 || len(addresses) > 0; {
		var stagger <-chan time.Time
		if len(addresses) > 0 {
			address := addresses[0]
			addresses, runningCount, stagger = addresses[1:], runningCount+1, time.After(dialStagger)
			go func() {
				dialed, err := c.dialLink(ctx, address)
				select {
				case results <- dialResult{dialed, err}:
				case <-returned:
					if err == nil {
						dialed.cancel()
					}
				}
			}()
		}
		select {
		case result := <-results:
			if result.err == nil || getCodeClass(GetCode(result.err)) == classRefused {
				return result.link, result.err
			}
			if runningCount--; lastErr == nil || !isCredentialError(result.err) {
				lastErr = result.err
			}
		case <-stagger:
		}
	}
	return nil, lastErr
}
