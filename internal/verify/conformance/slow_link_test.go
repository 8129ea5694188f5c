package conformance

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// checkSingleAttempt answers any retry of call, and returns an error if there was one.
func (c *scriptedCluster) checkSingleAttempt(call pendingReply) error {
	c.t.Helper()
	if count := c.answerUntilResult(call).attemptCount; count != 1 {
		return fmt.Errorf("%d attempts, expected 1", count)
	}
	return nil
}

func TestProgressWithinATLSRecordCausesNoFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		runUnlessStalled(t, func(t *testing.T) error {
			c := startScriptedCluster(t, 2)
			c.nodes[0].config.Load().DynamicRecordSizingDisabled = true
			link := c.startSlowLink()
			call, received := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 500}).submitRequest(newGrant(player)), c.receiveAttempt()
			// One record of 16 KiB takes over three failover timeouts.
			link.maxChunkBytes.Store(200)
			received.sendLargeSuccess(link, 20<<10)
			return c.checkSingleAttempt(call)
		})
	})
}

// The pings wait behind the request, and the node sends an empty batch for each part that it has read.
func TestReportsOfASlowUploadCauseNoFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const failoverTimeout, reportInterval = 600 * time.Millisecond, 50 * time.Millisecond
		runUnlessStalled(t, func(t *testing.T) error {
			c := startScriptedCluster(t, 2)
			d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: int(failoverTimeout.Milliseconds())})
			c.answerUntilResult(d.submitRequest(newGrant(player)))
			stream := c.nodes[0].listFollowers()[0].stream
			c.nodes[0].readMutex.Lock()
			call := d.queueLargeRequest(1 << 20)
			d.runCommand(message{Name: "flush"})
			for range 4 * failoverTimeout / reportInterval {
				_ = stream.Send(nil) // After a failover the stream is closed.
				time.Sleep(reportInterval)
			}
			c.nodes[0].readMutex.Unlock()
			return c.checkSingleAttempt(call)
		})
	})
}

func TestNodeThatStallsWithinAResponseIsLeft(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 400})
		c.setAllDown()
		c.nodes[0].isSilent.Store(true)
		call, received := d.submitRequest(newGrant(player)), c.receiveAttempt()
		_, _ = received.connection.Write(received.encodeLargeFrame(1 << 20)[:256<<10]) // The client may have left.
		c.nodes[1].isDown.Store(false)
		c.answerUntilCommit(call)
	})
}

func TestResponseThatBeginsDuringTheDialEndsTheFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		other := c.nodes[1]
		other.isDown.Store(true)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 400})
		c.nodes[0].isDown.Store(true)
		c.nodes[0].isSilent.Store(true)
		other.greetingMutex.Lock()
		other.isDown.Store(false)
		call, received := d.submitRequest(newGrant(player)), c.receiveAttempt()
		waitUntil(t, "a handshake that waits", func() bool { return other.greetingCount.Load() > 0 })
		other.isDown.Store(true)
		finish := received.beginLargeSuccess()
		other.greetingMutex.Unlock()
		waitUntil(t, "the end of the dial, or a retry", func() bool { return other.closedCount.Load() >= other.connectionCount.Load() || len(c.attempts) > 0 })
		finish()
		requireNoError(t, c.checkSingleAttempt(call))
	})
}

// A node that is cut off from its peers drops pings. Its refusals must not count as progress within a frame.
func TestRefusalsOfANodeThatIgnoresPingsDoNotPostponeTheFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 1000})
		c.nodes[0].isSilent.Store(true)
		waitUntil(t, "a connection to the second node", func() bool {
			d.submitRequest(newGrant(player))
			for _, received := range c.collectAttempts(20 * time.Millisecond) {
				refusal := newLongRefusal(codeOverloaded)
				refusal.Error.Message = fmt.Sprintf("%1000s", "overloaded")
				received.sendResponse(refusal)
			}
			return d.getAddress() == c.nodes[1].address
		})
	})
}

func TestFormerConnectionLastsWhileItsResponseArrives(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		runUnlessStalled(t, func(t *testing.T) error {
			c := startScriptedCluster(t, 2)
			link := c.startSlowLink()
			call, received := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 200}).submitRequest(newGrant(player)), c.receiveAttempt()
			sendBatch(received.stream, &meridianv1.ResponseBatch{IsStopping: true})
			// The response takes over 30 failover timeouts.
			link.maxChunkBytes.Store(16 << 10)
			go received.sendLargeSuccess(link, 5<<20)
			return c.checkSingleAttempt(call)
		})
	})
}
