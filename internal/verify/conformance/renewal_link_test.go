package conformance

import (
	"fmt"
	"net"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// beginLargeSuccess returns once the client has read over 64 KiB of a response. With a small send buffer, and a receive buffer that
// grows only as the client reads, the sockets cannot hold the rest of what it writes.
func (a *attempt) beginLargeSuccess() (finish func()) {
	_ = a.connection.NetConn().(*net.TCPConn).SetWriteBuffer(64 << 10) // It fails only for a closed connection.
	return a.beginSuccess(4 << 20)
}

func (c *scriptedCluster) setAllDown() {
	for _, node := range c.nodes {
		node.isDown.Store(true)
	}
}

// receiveAction leaves the renewals before the next action unanswered.
func (c *scriptedCluster) receiveAction() (received *attempt) {
	c.t.Helper()
	waitUntil(c.t, "an action", func() bool {
		received = c.receiveAttempt()
		return received.GetAction() != nil
	})
	return received
}

// answerRenewalsOn answers count renewals on the connections of node that start after startTime. It fails the test at any action.
func (c *scriptedCluster) answerRenewalsOn(node *scriptedNode, startTime time.Time, count int) {
	c.t.Helper()
	waitUntil(c.t, "renewals on "+node.address, func() bool {
		if received := c.receiveAttempt(); received.GetRenewSession() == nil {
			c.t.Fatalf("node %s got a request of %d bytes during the large transfer, expected only renewals", received.node.address, received.SizeVT())
		} else if received.node == node && received.connectionTime.After(startTime) {
			received.sendSuccess()
			count--
		}
		return count == 0
	})
}

// admitRenewalLink lets node accept connections until it has answered several renewals, while the large transfer lasts.
func (c *scriptedCluster) admitRenewalLink(node *scriptedNode) {
	c.t.Helper()
	startTime := time.Now()
	node.isDown.Store(false)
	c.answerRenewalsOn(node, startTime, 4)
	node.isDown.Store(true)
}

func (p pendingReply) expectCommitAfter(expectedCount int) {
	p.t.Helper()
	if count := p.expectCommit().attemptCount; count != expectedCount {
		p.t.Errorf("%d attempts, expected %d", count, expectedCount)
	}
}

// Every link is slow. The client must leave each, since it cannot know that, but between the responses.
func TestConsecutiveLargeResponsesAreNotRestarted(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.openSessionOnDownNodes(tested)
		for index := range 3 {
			call, large := d.submitRequest(newGrant(player)), c.receiveAction()
			other := c.nodes[0]
			if large.node == other {
				other = c.nodes[1]
			}
			finish := large.beginLargeSuccess()
			c.admitRenewalLink(other)
			finish()
			if call.expectCommitAfter(1); index == 2 {
				d.waitUntilOn(other)
			}
		}
	})
}

// The second node accepts no further connection, so only the renewal link can take the second call.
func TestCallBehindALargeResponseMovesToTheRenewalLinkWhenThatEnds(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		calls, attempts := c.submitBehindFailingRenewals(tested, 2)
		finish := attempts[0].beginLargeSuccess()
		c.admitRenewalLink(c.nodes[1])
		finish()
		calls[0].expectCommitAfter(1)
		c.answerUntilCommit(calls[1])
	})
}

func TestRenewalsDoNotRestartALargeRequest(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		byteCount, attemptCount int
		answersOtherCall        bool
	}{
		"first attempt":          {byteCount: 1 << 20, attemptCount: 1},
		"retry":                  {byteCount: 1 << 20, attemptCount: 2},
		"64 KiB":                 {byteCount: 64 << 10, attemptCount: 1},
		"beside a small request": {byteCount: 1 << 20, attemptCount: 1, answersOtherCall: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 2)
				d := c.openSessionOnDownNodes(tested)
				smallCall, small := d.submitRequest(newGrant(player)), c.receiveAction()
				call := d.queueLargeRequest(test.byteCount)
				d.runCommand(message{Name: "flush"})
				large := c.receiveAction()
				for range test.attemptCount - 1 {
					large.sendError(codeOverloaded)
					large = c.receiveAction()
				}
				startTime := time.Now()
				c.nodes[1].isDown.Store(false)
				if c.answerRenewalsOn(c.nodes[1], startTime, 1); test.answersOtherCall {
					small.sendSuccess()
					smallCall.expectCommit()
				}
				c.answerRenewalsOn(c.nodes[1], startTime, 4)
				large.sendSuccess()
				call.expectCommitAfter(test.attemptCount)
			})
		})
	}
}

// Otherwise a link on which every large request times out would never be left.
func TestRenewalLinkBecomesTheFirstConnectionAfterALargeRequestFails(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.openSessionOnDownNodes(tested)
		d.queueLargeRequest(1 << 20)
		d.queueLargeRequest(1 << 20)
		d.runCommand(message{Name: "flush"})
		first, _ := c.receiveAction(), c.receiveAction()
		c.admitRenewalLink(c.nodes[1])
		first.sendError(codeTimeout)
		d.waitUntilOn(c.nodes[1])
	})
}

func TestRenewalsDoNotRestartAResponseThatBeginsDuringTheDial(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		calls, attempts := c.submitBehindFailingRenewals(tested, 1)
		other, startTime := c.nodes[1], time.Now()
		other.readMutex.Lock()
		other.isDown.Store(false)
		other.pingTimes.waitForEventAfter(t, startTime)
		finish := attempts[0].beginLargeSuccess()
		other.readMutex.Unlock()
		c.answerRenewalsOn(other, startTime, 1)
		finish()
		calls[0].expectCommitAfter(1)
	})
}

func TestRenewalLinkReportsTheRevocation(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.openSessionOnDownNodes(tested)
		d.submitRequest(newGrant(player))
		c.receiveAction().beginLargeSuccess()
		c.nodes[1].isDown.Store(false)
		waitUntil(t, "the revocation", func() bool {
			for _, received := range c.collectAttempts(0) {
				if received.node == c.nodes[1] {
					received.sendError(codeRevoked)
				}
			}
			return len(d.events) > 0
		})
		d.expectRevocation()
	})
}

func TestRenewalLinkLeavesANodeThatStopsAnswering(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 3)
		calls, attempts := c.submitBehindFailingRenewals(tested, 1)
		finish := attempts[0].beginLargeSuccess()
		c.nodes[1].isDown.Store(false)
		c.nodes[2].isDown.Store(false)
		// One answer ends the doubling of the intervals between dials. That node then answers no more.
		reachedNodes := map[*scriptedNode]bool{}
		waitUntil(t, "renewals on both other nodes", func() bool {
			if received := c.receiveAttempt(); received.node != c.nodes[0] && !reachedNodes[received.node] {
				reachedNodes[received.node] = true
				received.sendSuccess()
			}
			return len(reachedNodes) == 2
		})
		finish()
		calls[0].expectCommitAfter(1)
	})
}

func TestSuccessfulRenewalAbandonsTheDialOfAnotherNode(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// It is below the handshake's timeout.
		const maxDialDuration = 4 * time.Second
		runUnlessStalled(t, func(t *testing.T) error {
			c, paused := startScriptedCluster(t, 1), startPausedNodes(t, 1, 0)
			c.credentials.Addresses = append(c.credentials.Addresses, paused.addresses...)
			d := c.connectDriver(tested, clientOptions{})
			c.beginSession(d, message{TimeoutMs: 2000}).expectSuccess()
			dialTime := paused.dialTimes.waitForEventAfter(t, time.Now())
			waitUntil(t, "the end of the dial", func() bool {
				for _, renewal := range c.collectAttempts(0) {
					renewal.sendResponse(&meridianv1.Response{Session: &meridianv1.SessionResult{}})
				}
				return !paused.closeTimes.findEventAfter(dialTime).IsZero()
			})
			if duration := paused.closeTimes.measureDelay(t, dialTime); duration > maxDialDuration {
				return fmt.Errorf("the dial lasted %v, expected at most %v", duration, maxDialDuration)
			}
			return nil
		})
	})
}
