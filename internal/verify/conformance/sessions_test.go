package conformance

import (
	"bytes"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestSessionRenewsThroughFailuresUntilRevokedAndNeverReopens(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: 400}).expectSuccess()
		answers := []func(*attempt){(*attempt).sendSuccess, func(renewal *attempt) { renewal.sendError(codeUnavailable) }, func(*attempt) {}}
		waitUntil(t, "a revocation", func() bool {
			for _, renewal := range c.collectAttempts(0) {
				if !renewal.GetRenewSession().GetSession().EqualVT(scriptedSession) {
					t.Fatalf("request {%v}, expected a renewal", renewal.Request)
				}
				if len(answers) == 0 {
					renewal.sendError(codeRevoked)
				} else {
					answers[0](renewal)
					answers = answers[1:]
				}
			}
			return len(d.events) > 0
		})
		d.expectRevocation()
		call := d.submitRequest(newGrant(player))
		received := c.receiveAttempt()
		for received.GetRenewSession() != nil {
			received = c.receiveAttempt()
		}
		if later := c.collectAttempts(400 * time.Millisecond); len(later) > 0 || !received.GetAction().GetSession().EqualVT(scriptedSession) {
			t.Fatalf("request {%v} and %d more, expected only an action of the revoked session", received.Request, len(later))
		}
		received.sendError(codeRevoked)
		call.expectResult(rejected, codeRevoked)
		d.expectNoEvent()
	})
}

func TestRenewalLeavesANodeThatCannotReachItsShard(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: 400}).expectSuccess()
		// The first node answers pings but no renewal, and the client never suspects it.
		waitUntil(t, "a renewal on the second node", func() bool { return c.receiveAttempt().node == c.nodes[1] })
	})
}

func TestRenewalPrecedesQueuedActions(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		renewal := &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: scriptedSession}}}
		c.connectDriver(tested, clientOptions{}).submitTick(newGrant(player), renewal)
		if first := c.receiveAttempt(); first.GetRenewSession() == nil {
			t.Errorf("the batch starts with {%v}, expected the renewal", first.Request)
		}
	})
}

func TestRefusedRenewalStopsTheSessionAndLeavesItsCallsUnknown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: 400}).expectSuccess()
		call := d.submitRequest(newGrant(player))
		waitUntil(t, "the action", func() bool { return c.receiveAttempt().GetAction() != nil })
		waitUntil(t, "the end of the session", func() bool {
			for _, renewal := range c.collectAttempts(0) {
				renewal.sendError(meridianv1.Code_CODE_PERMISSION_DENIED)
			}
			return len(d.events) > 0
		})
		if code := meridianv1.Code(d.expectEvent("revoked").Code); code != meridianv1.Code_CODE_PERMISSION_DENIED {
			t.Errorf("the session ended with %v, expected the code of the refusal", code)
		}
		call.expectResult(unknown, meridianv1.Code_CODE_UNAUTHENTICATED)
		d.submitRequest(newGrant(player)).expectError()
	})
}

// failOpen ends an open_session with an unknown outcome, and returns its request ID. No timeout is involved.
func (c *scriptedCluster) failOpen(d *driver) []byte {
	opening, received := c.sendOpen(d, message{TimeoutMs: longTimeoutMs})
	received.sendError(codeUnavailable)
	c.receiveAttempt().sendError(meridianv1.Code_CODE_QUOTA_EXCEEDED)
	opening.expectUnknownError()
	return received.GetOpenSession().RequestId
}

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
	runInParallel(t, func(t *testing.T, tested sdk) {
		c, command := startScriptedCluster(t, 1), message{TimeoutMs: longTimeoutMs}
		d := c.connectDriver(tested, clientOptions{})
		requestID := c.failOpen(d)
		opening, repeated := c.sendOpen(d, command)
		if !bytes.Equal(repeated.GetOpenSession().GetRequestId(), requestID) {
			t.Fatalf("request {%v}, expected the OpenSession %x again", repeated.Request, requestID)
		}
		repeated.sendError(codeRevoked)
		next := c.receiveAttempt()
		if next.acceptOpen(command); bytes.Equal(next.GetOpenSession().RequestId, requestID) {
			t.Error("the ID of a session that has ended was sent again")
		}
		opening.expectSuccess()
	})
}

func TestPartialFenceResolvesAnUnknownOpenFirstAndNamesItsShards(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c, command := startScriptedCluster(t, 1), message{TimeoutMs: longTimeoutMs, AcceptsPartialFence: true}
		d := c.connectDriver(tested, clientOptions{})
		expected := &meridianv1.ResolveRequest{Actor: scriptedSession.Location, RequestId: c.failOpen(d), WithSession: true}
		opening, resolve := c.sendOpen(d, command)
		if !resolve.GetResolveRequest().EqualVT(expected) {
			t.Fatalf("request {%v}, expected the ResolveRequest {%v}", resolve.Request, expected)
		}
		resolve.sendResponse(newSessionClosure())
		next := c.receiveAttempt()
		next.acceptOpen(command, 2, 3)
		if shards := opening.expectSuccess().IDs; !slices.Equal(shards, []uint64{2, 3}) || bytes.Equal(next.GetOpenSession().RequestId, expected.RequestId) {
			t.Errorf("unconfirmed shards %v after {%v}, expected 2 and 3, and a new ID", shards, next.Request)
		}
	})
}

func TestOpenWhoseSessionHasEndedIsUnknown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		request := &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: 9}}}
		call, received := c.connectDriver(tested, clientOptions{}).submitRequest(request), c.receiveAttempt()
		if received.sendError(codeRevoked); len(received.GetOpenSession().RequestId) != 16 {
			t.Errorf("request {%v}, expected a request ID", received.Request)
		}
		call.expectResult(unknown, codeRevoked)
	})
}

func TestCloseSucceedsOnlyOnceTheFenceIsConfirmed(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: longTimeoutMs}).expectSuccess()
		closing := d.sendCommand(message{Name: "close_session"})
		c.receiveAttempt().sendError(codeUnavailable)
		retry := c.receiveAttempt()
		if len(closing.reply) > 0 || !retry.GetCloseSession().GetSession().EqualVT(scriptedSession) {
			t.Fatalf("%d replies and the request {%v}, expected only another CloseSession", len(closing.reply), retry.Request)
		}
		retry.sendSuccess()
		closing.expectSuccess()
		d.expectNoEvent()
	})
}

func newSessionClosure() *meridianv1.Response {
	return &meridianv1.Response{Error: &meridianv1.Error{Code: codeClosed, Closure: &meridianv1.Closure{SessionsOnly: true}}}
}

func TestResolveNamesTheSessionAndAnInstancesClosureRejectsOnlyThen(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{MaxAttemptCount: 1})
		for _, outcome := range []string{unknown, rejected} {
			hasSession := outcome == rejected
			if hasSession {
				c.beginSession(d, message{TimeoutMs: longTimeoutMs}).expectSuccess()
			}
			call, sent := d.submitRequest(newGrant(player)), c.receiveAttempt()
			sent.sendError(codeUnavailable)
			call, received := d.resolveAction(call.expectResult(unknown, codeUnavailable)), c.receiveAttempt()
			resolve := received.GetResolveRequest()
			if !bytes.Equal(resolve.GetRequestId(), sent.GetAction().RequestId) || resolve.WithSession != hasSession || hasSession && resolve.WithoutSession {
				t.Fatalf("request {%v}, expected the ResolveRequest of {%v}", received.Request, sent.Request)
			}
			received.sendResponse(newSessionClosure())
			call.expectResult(outcome, codeClosed)
		}
	})
}

func TestLeaseThatMayStillBeGrantedIsNeitherRejectedNorLost(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: longTimeoutMs}).expectSuccess()
		call := d.submitRequest(newGrant(client.Party{Account: 7, Epoch: scriptedEpoch + 1}))
		c.receiveAttempt().sendError(codeStaleLease)
		call.expectResult(unknown, codeStaleLease)
		d.expectNoEvent()

		lost := client.Party{Account: 7, Epoch: scriptedEpoch}
		call = d.submitRequest(newGrant(lost))
		c.receiveAttempt().sendError(codeStaleLease)
		call.expectResult(rejected, codeStaleLease)
		d.expectLostLease(lost)
	})
}
