package client_test

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestResolveOfAnActionWithoutASessionReturnsNoResultOfASession(t *testing.T) {
	closed := &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_REQUEST_CLOSED}}
	for ownResult, expected := range map[*meridianv1.Response]error{closed: client.ErrOutcomeUnknown, {}: nil} {
		cluster := startCluster(t, 1)
		node, ledger := cluster.Nodes[0], cluster.Dial(client.Options{Retry: client.RetryPolicy{MaxAttemptCount: 1}})
		request := client.NewTransaction(client.Party{Account: 7}, "grant").MintMoney(7, 1, 5).Request()
		request.GetAction().RequestId = []byte("a predictable ID")
		results := gatewaytest.Submit(t, ledger, request)
		node.ReceiveCall().Fail(routing.StatusUnavailable)
		results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAVAILABLE)
		errs := make(chan error, 1)
		go func() {
			_, err := ledger.Resolve(t.Context(), 7, request.GetAction().RequestId)
			errs <- err
		}()
		node.ReceiveCall().Answer(&meridianv1.Response{})
		node.ReceiveCall().Answer(ownResult)
		if err := gatewaytest.Receive(t, errs); !errors.Is(err, expected) {
			t.Errorf("Resolve returned %v, expected %v", err, expected)
		}
	}
}

// A client that has not sent the action cannot know whether the caller means the service's or the instance's.
func TestKnownIssueResolveOfAnotherClientReturnsTheResultOfASession(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger, errs := cluster.Dial(client.Options{}), make(chan error, 1)
	go func() {
		_, err := ledger.Resolve(t.Context(), 7, []byte("a predictable ID"))
		errs <- err
	}()
	cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{Action: &meridianv1.ActionResult{Epoch: 1}})
	var violation error
	if gatewaytest.Receive(t, errs) == nil {
		violation = errors.New("the result of a checkout counts as the commit of the service's action")
	}
	knownissue.ExpectFailure(t, violation)
}

// The resolution closes the ID for the service's action, whose own response may come before or after the resolution's.
func TestResolveOfAPendingActionWithoutASessionReturnsNoResultOfASession(t *testing.T) {
	for _, endsFirst := range []bool{false, true} {
		cluster := startCluster(t, 1)
		node, ledger := cluster.Nodes[0], cluster.Dial(client.Options{})
		request := gatewaytest.NewMint(7, 5)
		request.GetAction().RequestId = []byte("a predictable ID")
		results, action := gatewaytest.Submit(t, ledger, request), node.ReceiveCall()
		errs := make(chan error, 1)
		go func() {
			_, err := ledger.Resolve(t.Context(), 7, []byte("a predictable ID"))
			errs <- err
		}()
		resolution := node.ReceiveCall()
		if endsFirst {
			action.Reject(meridianv1.Code_CODE_REQUEST_CLOSED)
			results.Expect(t, client.OutcomeRejected, meridianv1.Code_CODE_REQUEST_CLOSED)
		}
		resolution.Answer(&meridianv1.Response{Action: &meridianv1.ActionResult{Epoch: 1}})
		select {
		case err := <-errs:
			t.Fatalf("Resolve returned the result of a checkout with error %v, expected a second resolution", err)
		case call := <-node.Calls:
			call.Reject(meridianv1.Code_CODE_REQUEST_CLOSED)
		}
		if err := gatewaytest.Receive(t, errs); !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("Resolve returned %v, expected %v", err, client.ErrOutcomeUnknown)
		}
		if !endsFirst {
			action.Reject(meridianv1.Code_CODE_REQUEST_CLOSED)
		}
	}
}
