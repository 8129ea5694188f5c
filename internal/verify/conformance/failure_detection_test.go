package conformance

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// These tests assert an order of events, or a lower bound on a delay, so a slow machine cannot fail them.

func TestSilentConnectionIsReplacedWhileTheOtherNodeIsDown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		c.nodes[1].isDown.Store(true)
		c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 400}).submitRequest(newGrant(player))
		first := c.receiveAttempt()
		first.node.isSilent.Store(true)
		if c.receiveRetry(first, c.nodes[0]).stream == first.stream {
			t.Error("the retry is on the silent connection, expected a new one")
		}
	})
}

func TestCallsWithShortTimeoutsLeaveASilentNode(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 1000})
		c.nodes[0].isSilent.Store(true)
		waitUntil(t, "a connection to the second node", func() bool {
			d.submitRequest(setTimeout(newGrant(player), 100*time.Millisecond)).expectResult(unknown, codeTimeout)
			return d.getAddress() == c.nodes[1].address
		})
	})
}

func TestFailoverSkipsTheAdvertisedAddressOfTheSilentNode(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 3)
		// The credentials have another name of home, whose advertised address only counts its connections.
		home, other, advertised := c.nodes[0], c.nodes[1], c.nodes[2]
		c.credentials.Addresses, home.address = []string{home.address}, advertised.address
		advertised.isDown.Store(true)
		home.setAdvice(&meridianv1.NodeAdvice{Addresses: []string{home.address, other.address}})
		d := connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: 400})
		home.isDown.Store(true)
		home.isSilent.Store(true)
		d.submitRequest(newGrant(player))
		waitUntil(t, "an attempt on the other node", func() bool { return c.receiveAttempt().node == other })
		if advertised.connectionCount.Load() > 0 {
			t.Error("the client dialed the advertised address of the silent node")
		}
	})
}

func TestNodeMayReportUnreachableShardsForSixTimeouts(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const failoverTimeout = 500 * time.Millisecond
		// A stall of the test's node rightly causes an earlier failover, so one trial without that must reach the bound.
		waitUntil(t, "a failover after at least six timeouts", func() bool {
			c := startScriptedCluster(t, 2)
			c.connectDriver(tested, clientOptions{FailoverTimeoutMs: int(failoverTimeout.Milliseconds())}).submitRequest(newGrant(player))
			first, startTime := c.receiveAttempt(), time.Now()
			first.sendResponse(newLongRefusal(codeUnavailable))
			return c.receiveAttempt().receiveTime.Sub(startTime) >= 6*failoverTimeout
		})
	})
}

func TestFailoverTimeoutIsSixteenTimesAsLongAfterAnOutage(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const failoverTimeout = 200 * time.Millisecond
		c := startScriptedCluster(t, 1)
		d, node := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: int(failoverTimeout.Milliseconds())}), c.nodes[0]
		node.isDown.Store(true)
		node.isSilent.Store(true)
		earlierCount := node.connectionCount.Load()
		node.closeConnections()
		waitUntil(t, "a second round of dials", func() bool { return node.connectionCount.Load() >= earlierCount+2 })
		d.submitRequest(setTimeout(newGrant(player), time.Hour))
		endTime := time.Now()
		node.isDown.Store(false)
		if delay := c.receiveRetry(c.receiveAttempt(), node).receiveTime.Sub(endTime); delay < 16*failoverTimeout {
			t.Errorf("the client replaced its connection %v after the outage, expected at least %v", delay, 16*failoverTimeout)
		}
	})
}

func TestSilentConnectionIsReplacedIfItsAddressIsListedTwice(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		c.credentials.Addresses = append(c.credentials.Addresses, c.nodes[0].address)
		c.nodes[0].isSilent.Store(true)
		connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: 400}).submitRequest(newGrant(player))
		if first := c.receiveAttempt(); c.receiveRetry(first, c.nodes[0]).stream == first.stream {
			t.Error("the retry is on the silent connection, expected a new one")
		}
	})
}
