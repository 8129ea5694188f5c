package conformance

import (
	"bytes"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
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
