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
	errs := make(chan error, 1)
	go func() {
		_, err := ledger.OpenSession(ctx, client.SessionOptions{Location: 9, Timeout: time.Hour})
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

func TestUnknownOpenSessionIsResolvedBeforeTheNext(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{})
	expectResolutionFirst(t, cluster.Nodes[0], func(ctx context.Context) chan error { return startOpenSession(ctx, ledger) })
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
