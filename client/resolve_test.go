package client_test

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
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
