package conformance

import (
	"bytes"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// Any step may exceed the request timeout, including the connection, and is then repeated.
func TestOpenThatTimesOutIsRepeatedUnderItsID(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c, d := startScriptedCluster(t, 1), startDriver(t, tested)
		options := &clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: longTimeoutMs, RequestTimeoutMs: 300}
		gatewaytest.Receive(t, d.sendCommand(message{Name: "connect", Options: options}).reply)
		// The node does not answer, so each open sends at most one attempt.
		waitUntil(t, "the attempts of two opens", func() bool {
			d.sendCommand(message{Name: "open_session", Account: scriptedSession.Location, TimeoutMs: longTimeoutMs}).expectUnknownError()
			return len(c.attempts) >= 2
		})
		if first, second := c.receiveAttempt(), c.receiveAttempt(); first.GetOpenSession() == nil || !first.GetOpenSession().EqualVT(second.GetOpenSession()) {
			t.Errorf("requests {%v} and {%v}, expected the same OpenSession", first.Request, second.Request)
		}
	})
}

func TestUnknownOpenIsRepeatedUnderItsIDUntilThatIsObsolete(t *testing.T) {
	testSecondOpen(t, secondOpen{answerFirstAttempt: func(t *testing.T, repeated *attempt, unknownID []byte) {
		if !bytes.Equal(repeated.GetOpenSession().GetRequestId(), unknownID) {
			t.Fatalf("request {%v}, expected the OpenSession %x again", repeated.Request, unknownID)
		}
		repeated.sendError(codeRevoked)
	}})
}

func TestPartialFenceResolvesAnUnknownOpenFirstAndNamesItsShards(t *testing.T) {
	testSecondOpen(t, secondOpen{acceptsPartialFence: true, unconfirmedShards: []uint32{2, 3}, answerFirstAttempt: func(t *testing.T, resolve *attempt, unknownID []byte) {
		expected := &meridianv1.ResolveRequest{Actor: scriptedSession.Location, RequestId: unknownID, WithSession: true}
		if !resolve.GetResolveRequest().EqualVT(expected) {
			t.Fatalf("request {%v}, expected the ResolveRequest {%v}", resolve.Request, expected)
		}
		resolve.sendResponse(newSessionClosure())
	}})
}

// secondOpen describes an open_session that follows one with an unknown outcome.
type secondOpen struct {
	acceptsPartialFence bool
	// answerFirstAttempt makes unknownID obsolete. The next attempt must be an OpenSession with a new ID, which gets unconfirmedShards.
	answerFirstAttempt func(t *testing.T, received *attempt, unknownID []byte)
	unconfirmedShards  []uint32
}

// testSecondOpen runs open after a first open that was refused on its retry, and after one that timed out.
func testSecondOpen(t *testing.T, open secondOpen) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		t.Run("refusal", func(t *testing.T) {
			c := startScriptedCluster(t, 1)
			d := c.connectDriver(tested, clientOptions{RequestTimeoutMs: longTimeoutMs})
			opening, received := c.sendOpen(d, message{TimeoutMs: longTimeoutMs})
			received.sendError(codeUnavailable)
			c.receiveAttempt().sendError(meridianv1.Code_CODE_QUOTA_EXCEEDED)
			opening.expectUnknownError()
			open.runTrial(c, d, received.GetOpenSession().RequestId, longTimeoutMs*time.Millisecond)
		})
		// All calls of a client have the same request timeout. If another step than the first open exceeds it, the trial is
		// repeated with twice the timeout. A wrong request or result fails the test at once.
		t.Run("timeout", func(t *testing.T) {
			for requestTimeout := 500 * time.Millisecond; requestTimeout < gatewaytest.Timeout; requestTimeout *= 2 {
				c, d := startScriptedCluster(t, 1), startDriver(t, tested)
				if unknownID := c.causeOpenTimeout(d, requestTimeout); unknownID != nil && open.runTrial(c, d, unknownID, requestTimeout) {
					return
				}
			}
			t.Fatalf("a step exceeded each request timeout below %v, expected a timeout of the first open only", gatewaytest.Timeout)
		})
	})
}

// causeOpenTimeout connects d and leaves its open unanswered. It returns the request ID, or nil if no attempt arrived within requestTimeout.
func (c *scriptedCluster) causeOpenTimeout(d *driver, requestTimeout time.Duration) []byte {
	options := &clientOptions{CredentialsPath: saveCredentials(c.t, c.credentials), FailoverTimeoutMs: longTimeoutMs, RequestTimeoutMs: int(requestTimeout.Milliseconds())}
	if gatewaytest.Receive(c.t, d.sendCommand(message{Name: "connect", Options: options}).reply).Error != "" {
		return nil
	}
	d.sendCommand(message{Name: "open_session", Account: scriptedSession.Location, TimeoutMs: longTimeoutMs}).expectUnknownError()
	if len(c.attempts) == 0 {
		return nil
	}
	return c.receiveAttempt().GetOpenSession().RequestId
}

// runTrial returns false if the open exceeded requestTimeout, which is that of d.
func (o secondOpen) runTrial(c *scriptedCluster, d *driver, unknownID []byte, requestTimeout time.Duration) bool {
	t, startTime := c.t, time.Now()
	command := message{Name: "open_session", Account: scriptedSession.Location, TimeoutMs: longTimeoutMs, AcceptsPartialFence: o.acceptsPartialFence}
	opening, answerCount := d.sendCommand(command), 0
	waitUntil(t, "the reply to the second open", func() bool {
		if len(c.attempts) > 0 && answerCount < 2 {
			received := c.receiveAttempt()
			if answerCount++; answerCount == 1 {
				o.answerFirstAttempt(t, received, unknownID)
			} else if received.acceptOpen(command, o.unconfirmedShards...); bytes.Equal(received.GetOpenSession().RequestId, unknownID) {
				t.Fatalf("the obsolete request ID %x was sent again", unknownID)
			}
		}
		return len(opening.reply) > 0
	})
	reply := <-opening.reply
	// The margin allows for a coarse clock in the SDK.
	if reply.Error != "" && time.Since(startTime) >= requestTimeout*9/10 {
		return false
	}
	hasShards := slices.EqualFunc(reply.IDs, o.unconfirmedShards, func(actual uint64, expected uint32) bool { return actual == uint64(expected) })
	if reply.Error != "" || answerCount != 2 || !hasShards {
		t.Fatalf("reply %+v after %d attempts, expected a session with the unconfirmed shards %v after 2", reply, answerCount, o.unconfirmedShards)
	}
	return true
}
