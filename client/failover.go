package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// The stagger is how long a dial runs before the next address is tried beside it. A paused node still accepts
	// TCP connections, so only a timeout reveals it. A node is just as slow when thousands of clients reconnect, and
	// each further handshake then slows them all. So the stagger doubles with each overlapping dial, and starts at
	// outageDialStagger if another node has failed too (journal/design/sessions.md).
	minDialStagger    = 250 * time.Millisecond
	outageDialStagger = 2 * time.Second
	minReconnectDelay = 20 * time.Millisecond
	maxReconnectDelay = time.Second
)

// failoverState is the part of Client, under its mutex, that chooses the node.
//
// When it suspects its node, the client dials the others while it keeps the old link, and abandons the
// dial if the suspicion ends first. Only a switch resends the pending calls.
type failoverState struct {
	link *link
	// linkTime is when link last changed.
	linkTime time.Duration
	// cancelDial ends the current round of dials. It is nil unless runConnector is running.
	cancelDial context.CancelFunc
	isProbing  bool
	// hasConnected is set once a node has proved that the credentials' certificate authority is the cluster's.
	hasConnected atomic.Bool
	// refusal is the code 102 with which a node has ended a stream since the last new link, or nil. It replaces the error of a
	// round of dials: after a rotation of the authority no node passes verification, so none refuses the token again.
	refusal error
	// connectError is why the latest round of dials failed, or nil.
	connectError error
	// linkChanged is closed and replaced when link or connectError changes.
	linkChanged chan struct{}
	failureDetector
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
		case c.isCredentialError(err):
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errors.Join(fmt.Errorf("no connection to %v: %w", c.book.configured, ctx.Err()), err)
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

// isCredentialError reports whether a dial failed on the token or, before the first connection, on the node's certificate.
// A later certificate error shows only that the address leads elsewhere for now, as a stale DNS record does.
func (c *Client) isCredentialError(err error) bool {
	_, isCertificateError := errors.AsType[*tls.CertificateVerificationError](err)
	return isCertificateError && !c.hasConnected.Load() || getCodeClass(GetCode(err)) == classRefused
}

// tryNextNode moves the client to the next node that answers, unless its link is younger than minLinkAge.
// During a large transfer it moves only the renewal link. The end of ctx abandons a move whose dial has not finished.
func (c *Client) tryNextNode(ctx context.Context, minLinkAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.link == nil || c.cancelDial != nil || c.isProbing || c.getElapsedTime()-max(c.linkTime, c.renewalLinkTime) < minLinkAge {
		return
	}
	address := c.link.address
	if c.hasLargeTransfer() {
		if c.renewalNode.link != nil {
			address = c.renewalNode.address
		}
		c.startProbe(ctx, append(c.book.listAfter(address), address), c.replaceRenewalLink)
	} else if c.book.hasSeveral() {
		c.startProbe(ctx, c.book.listAfter(address), c.installProbedLink)
	}
}

// installProbedLink makes next the home link, unless a large transfer has begun there during the dial.
func (c *Client) installProbedLink(next *link) {
	if c.hasLargeTransfer() {
		c.replaceRenewalLink(next)
	} else {
		c.replaceLink(next)
	}
}

func (c *Client) startProbe(ctx context.Context, addresses []string, installLink func(*link)) {
	c.isProbing = true
	go c.probeAddresses(ctx, c.link, addresses, installLink)
}

// probeAddresses passes a new link to installLink, unless home has been replaced. It requires an answer to a ping, which a node gives only once it has caught up.
func (c *Client) probeAddresses(ctx context.Context, home *link, addresses []string, installLink func(*link)) {
	dialed, err := c.dialAnyAddress(ctx, addresses, outageDialStagger)
	if err == nil {
		err = dialed.exchangePing(c.getProbeTimeout())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isProbing = false; err == nil && c.link == home {
		installLink(dialed)
	} else if err == nil {
		dialed.cancel()
	}
}

// dropLink reconnects after a read or write error on failed, preferring the other nodes. cause may be nil.
func (c *Client) dropLink(failed *link, cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cause = convertStatus(cause); GetCode(cause) == meridianv1.Code_CODE_UNAUTHENTICATED {
		c.refusal = cause
	}
	if failed.leader != nil {
		c.closeDirectLink(failed)
	} else if c.link == failed {
		c.replaceLink(nil)
		c.startConnecting(append(c.book.listAfter(failed.address), failed.address))
	}
}

// replaceLink closes the current link and queues again what was sent on it. next may be nil.
func (c *Client) replaceLink(next *link) {
	now := c.getElapsedTime()
	if c.link != nil {
		c.link.cancel()
		c.link.wakeWriter()
		c.relocation.leftAddress, c.relocation.leftTime = cmp.Or(c.link.advice.GetOwnAddress(), c.link.address), now
	}
	c.link, c.linkTime = next, now
	c.planRelocation()
	c.closeRenewalLink()
	c.recordProgress(now)
	c.setConnectError(nil)
	if next == nil {
		return
	}
	c.hasConnected.Store(true)
	c.refusal = nil
	c.router.invalidateRoutes()
	c.resendCalls(now)
	if c.table.pendingCount > 0 {
		c.armTimer(now, now) // For the calls that have joined the backlog.
	}
	c.resumeSubscriptions()
	c.startLink(next)
	next.wakeWriter()
}

// resendCalls queues the pending calls for a new link, or moves them to the backlog if they have waited for long.
func (c *Client) resendCalls(now time.Duration) {
	for pending := range c.table.iteratePending {
		if pending.directLink != nil {
			continue
		}
		isWaiting := pending.state == stateAwaitingRetry && (pending.lastCode == meridianv1.Code_CODE_OVERLOADED || pending.backlog.IsInBacklog(now))
		if c.retries.EndAttempt(&pending.backlog); !isWaiting && !c.addToBacklog(pending, now) && pending.state != stateQueued {
			c.queueCall(pending)
		}
	}
	c.pruneSendQueue()
}

func (c *Client) setConnectError(err error) {
	c.connectError = err
	close(c.linkChanged)
	c.linkChanged = make(chan struct{})
}

func (c *Client) startConnecting(addresses []string) {
	if c.cancelDial == nil && !c.isClosed {
		stagger := minDialStagger
		if c.recentSuspicionCount > 1 {
			stagger = outageDialStagger
		}
		go c.runConnector(c.startDialRound(), addresses, stagger)
	}
}

func (c *Client) startDialRound() (ctx context.Context) {
	ctx, c.cancelDial = context.WithCancel(c.lifetime)
	return ctx
}

// runConnector dials until the client has a link, be it the old one.
func (c *Client) runConnector(ctx context.Context, addresses []string, stagger time.Duration) {
	for delay := minReconnectDelay; ; delay = min(2*delay, maxReconnectDelay) {
		dialed, err := c.dialAnyAddress(ctx, addresses, stagger)
		if ctx, err = c.finishDialRound(dialed, err); ctx == nil {
			return
		}
		if c.isCredentialError(err) {
			c.failCalls(meridianv1.Code_CODE_UNAUTHENTICATED, err.Error(), func(*call) bool { return true })
		}
		select {
		case <-time.After(addJitter(delay)):
		case <-ctx.Done():
		}
		c.mutex.Lock()
		addresses, stagger = c.book.listAll(), outageDialStagger
		c.mutex.Unlock()
	}
}

// finishDialRound returns the context of the next round, or nil if none is needed, and the error to report.
func (c *Client) finishDialRound(dialed *link, err error) (context.Context, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cancelDial()
	c.cancelDial = nil
	if c.link != nil && c.link.input.hasAdvancedInFrame() { // checkLink does not look for that during a dial.
		c.recordLiveness(c.getElapsedTime())
	}
	switch {
	case err != nil && c.link == nil && !c.isClosed:
		c.setConnectError(cmp.Or(c.refusal, err))
		c.recordOutage(c.getElapsedTime())
		return c.startDialRound(), c.connectError
	case err != nil:
	case c.isClosed || c.link != nil && c.suspicion == suspicionNone:
		dialed.cancel()
	default:
		c.replaceLink(dialed)
	}
	return nil, nil
}

// dialAnyAddress tries addresses in order, overlapping slow dials, and returns the first link. Its error
// is a credential error only if a node of the cluster refused the token, or no node has ever passed verification.
func (c *Client) dialAnyAddress(ctx context.Context, addresses []string, stagger time.Duration) (*link, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no other address is known")
	}
	type dialResult struct {
		link *link
		err  error
	}
	results, returned := make(chan dialResult), make(chan struct{})
	defer close(returned)
	permitWait, endPermitWait := context.WithCancel(ctx)
	defer endPermitWait()
	var lastErr error
	for runningCount := 0; runningCount > 0 || len(addresses) > 0; {
		staggerEnd := make(chan struct{})
		if len(addresses) > 0 {
			address, delay := addresses[0], stagger
			addresses, runningCount = addresses[1:], runningCount+1
			go func() {
				var dialed *link
				err := c.options.EventLoop.waitForDialPermit(permitWait)
				if err == nil {
					defer time.AfterFunc(delay, func() { close(staggerEnd) }).Stop()
					dialed, err = c.dialLink(ctx, address)
				}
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
			if runningCount--; lastErr == nil || !c.isCredentialError(result.err) {
				lastErr = result.err
			}
		case <-staggerEnd:
			stagger *= 2
		}
	}
	return nil, lastErr
}
