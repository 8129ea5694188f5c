package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func newStaleLeaseResponse(account, currentEpoch uint64) *meridianv1.Response {
	return &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_STALE_LEASE, Account: account, CurrentEpoch: currentEpoch}}
}

func newLoot(epoch uint64) *meridianv1.Request {
	return client.NewLoot(client.Party{Account: 7, Epoch: epoch}, client.Stack{Type: 1, Quantity: 1}).Request()
}

func TestLeaseThatIsNotGrantedYetIsNeitherRejectedNorLost(t *testing.T) {
	cluster, losses := startCluster(t, 1), make(chan *meridianv1.Lease, 2)
	session := openSession(t, cluster, client.SessionOptions{
		Location: 9, Timeout: 1000 * time.Hour, OnLeaseLost: func(lease *meridianv1.Lease) { losses <- lease },
	})
	for lossCount, expected := range []client.Outcome{client.OutcomeUnknown, client.OutcomeRejected} {
		results := gatewaytest.Submit(t, session, newLoot(4))
		cluster.Nodes[0].ReceiveCall().Answer(newStaleLeaseResponse(7, uint64(3+lossCount)))
		if results.Expect(t, expected, meridianv1.Code_CODE_STALE_LEASE); len(losses) != lossCount {
			t.Fatalf("%d calls of OnLeaseLost at current epoch %d, expected %d", len(losses), 3+lossCount, lossCount)
		}
	}
}

func TestClosureOfAnInstanceRejectsOnlyItsOwnActions(t *testing.T) {
	const closed = meridianv1.Code_CODE_REQUEST_CLOSED
	cluster := startCluster(t, 1)
	node, ledger := cluster.Nodes[0], cluster.Dial(client.Options{Retry: client.RetryPolicy{MaxAttemptCount: 1}})
	resolve := func(requestID []byte, expected client.Outcome) {
		t.Helper()
		results := gatewaytest.Submit(t, ledger, client.NewResolve(7, requestID))
		node.ReceiveCall().Answer(&meridianv1.Response{Error: &meridianv1.Error{Code: closed, Closure: &meridianv1.Closure{SessionsOnly: true}}})
		results.Expect(t, expected, closed)
	}
	resolve(client.NewRequestID(), client.OutcomeUnknown)

	request := newLoot(1)
	request.GetAction().Session = &meridianv1.Session{Location: 9, Incarnation: 3}
	results := gatewaytest.Submit(t, ledger, request)
	pending := node.ReceiveCall()
	resolve(request.GetAction().RequestId, client.OutcomeRejected)
	pending.Fail(routing.StatusUnavailable)
	results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAVAILABLE)
	resolve(request.GetAction().RequestId, client.OutcomeRejected)
}

func startOpenSession(ctx context.Context, ledger *client.Client) chan error {
	return startOpenSessionWithOptions(ctx, ledger, client.SessionOptions{Location: 9, Timeout: time.Hour})
}

func startOpenSessionWithOptions(ctx context.Context, ledger *client.Client, options client.SessionOptions) chan error {
	errs := make(chan error, 1)
	go func() {
		_, err := ledger.OpenSession(ctx, options)
		errs <- err
	}()
	return errs
}

func TestOpenSessionIsRejectedOnlyIfItCannotCommit(t *testing.T) {
	for _, test := range []struct {
		code      meridianv1.Code
		isRetried bool
		expected  error
	}{
		{meridianv1.Code_CODE_PERMISSION_DENIED, false, client.ErrRejected},
		{meridianv1.Code_CODE_SESSION_REVOKED, true, client.ErrOutcomeUnknown},
		{meridianv1.Code_CODE_UNAUTHENTICATED, true, client.ErrOutcomeUnknown},
	} {
		cluster := startCluster(t, 1)
		errs := startOpenSession(t.Context(), cluster.Dial(client.Options{}))
		if test.isRetried {
			cluster.Nodes[0].ReceiveCall().Fail(routing.StatusUnavailable)
		}
		cluster.Nodes[0].ReceiveCall().Reject(test.code)
		if err := gatewaytest.Receive(t, errs); !errors.Is(err, test.expected) || client.GetCode(err) != test.code {
			t.Errorf("%v: error %v, expected %v", test.code, err, test.expected)
		}
	}
}

// expectResolutionFirst leaves the call that start makes unknown, and expects the next to resolve it before it is sent.
func expectResolutionFirst(t *testing.T, node *gatewaytest.Node, start func(context.Context) chan error) {
	ctx, cancel := context.WithCancel(t.Context())
	errs := start(ctx)
	delayed := node.ReceiveCall().Command
	cancel()
	if err := gatewaytest.Receive(t, errs); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("cancelled call: %v, expected an unknown outcome", err)
	}
	errs = start(t.Context())
	resolution := node.ReceiveCall()
	if sent := resolution.Command; sent.Type != command.TypeResolve || sent.Actor != delayed.Actor || sent.RequestID != delayed.RequestID {
		t.Fatalf("command %+v, expected the resolution of %+v", sent, delayed)
	}
	resolution.Reject(meridianv1.Code_CODE_REQUEST_CLOSED)
	next := node.ReceiveCall()
	next.Answer(&meridianv1.Response{})
	if err := gatewaytest.Receive(t, errs); err != nil || next.Command.Type != delayed.Type || next.Command.RequestID == delayed.RequestID {
		t.Fatalf("command %+v and error %v, expected a new request like %+v", next.Command, err, delayed)
	}
}

func TestUnknownOpenSessionIsResolvedBeforeOneWithAPartialFence(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{})
	expectResolutionFirst(t, cluster.Nodes[0], func(ctx context.Context) chan error {
		return startOpenSessionWithOptions(ctx, ledger, client.SessionOptions{Location: 9, Timeout: time.Hour, AcceptPartialFence: true})
	})
}

func TestUnknownOpenSessionIsContinuedByTheNext(t *testing.T) {
	for _, code := range []meridianv1.Code{
		meridianv1.Code_CODE_OK, meridianv1.Code_CODE_REQUEST_ID_CONFLICT, meridianv1.Code_CODE_SESSION_REVOKED, meridianv1.Code_CODE_REQUEST_CLOSED,
	} {
		cluster := startCluster(t, 1)
		node, ledger := cluster.Nodes[0], cluster.Dial(client.Options{})
		requestIDs := map[command.RequestID]bool{}
		for range 2 {
			ctx, cancel := context.WithCancel(t.Context())
			errs := startOpenSession(ctx, ledger)
			requestIDs[node.ReceiveCall().Command.RequestID] = true
			if cancel(); !errors.Is(gatewaytest.Receive(t, errs), client.ErrOutcomeUnknown) {
				t.Fatal("the cancelled call has a known outcome")
			}
		}
		errs := startOpenSession(t.Context(), ledger)
		call := node.ReceiveCall()
		if len(requestIDs) != 1 || !requestIDs[call.Command.RequestID] || call.Command.Type != command.TypeOpenSession {
			t.Fatalf("command %+v after the request IDs %v, expected a repeat of one open", call.Command, requestIDs)
		}
		if code != meridianv1.Code_CODE_OK {
			call.Reject(code)
			if call = node.ReceiveCall(); requestIDs[call.Command.RequestID] || call.Command.Type != command.TypeOpenSession {
				t.Fatalf("command %+v after %v, expected a new open", call.Command, code)
			}
		}
		call.Answer(&meridianv1.Response{})
		if err := gatewaytest.Receive(t, errs); err != nil {
			t.Fatalf("%v: %v", code, err)
		}
	}
}

func TestSessionWithARefusedRenewalSendsNothingAfterOnRevoked(t *testing.T) {
	cluster, revocations := startCluster(t, 1), make(chan error, 1)
	session := openSession(t, cluster, client.SessionOptions{Location: 9, Timeout: 200 * time.Millisecond, OnRevoked: func(err error) { revocations <- err }})
	results := gatewaytest.Submit(t, session, newLoot(1))
	for isSent := false; session.Err() == nil; {
		select {
		case call := <-cluster.Nodes[0].Calls:
			if isSent = isSent || call.Command.Type.IsAction(); isSent && call.Command.Type == command.TypeRenewSession {
				call.Reject(meridianv1.Code_CODE_UNAUTHENTICATED)
			}
		case <-time.After(time.Millisecond):
		}
	}
	if err := gatewaytest.Receive(t, revocations); !errors.Is(err, client.ErrRenewalRefused) || client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
		t.Fatalf("OnRevoked(%v), expected ErrRenewalRefused with CODE_UNAUTHENTICATED", err)
	}
	results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAUTHENTICATED)
	if _, err := session.Call(t.Context(), newLoot(1)); !errors.Is(err, client.ErrRenewalRefused) {
		t.Fatalf("error %v, expected ErrRenewalRefused", err)
	}
}

func TestUnknownCheckoutIsResolvedBeforeTheNext(t *testing.T) {
	cluster := startCluster(t, 1)
	session := openSession(t, cluster, client.SessionOptions{Location: 9, Timeout: 1000 * time.Hour})
	expectResolutionFirst(t, cluster.Nodes[0], func(ctx context.Context) chan error {
		errs := make(chan error, 1)
		go func() {
			_, err := session.Checkout(ctx, 7, &meridianv1.Checkout{AllItems: true})
			errs <- err
		}()
		return errs
	})
}
