package client_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestResolveAsksForTheResultOfASessionOnlyIfThisClientSentTheActionWithOne(t *testing.T) {
	cluster, requestID := startCluster(t, 1), []byte("a predictable ID")
	node := cluster.Nodes[0]
	for name, test := range map[string]struct{ isSent, hasSession bool }{"not sent": {}, "sent": {true, false}, "sent with a session": {true, true}} {
		ledger := cluster.Dial(client.Options{Retry: client.RetryPolicy{MaxAttemptCount: 1}})
		request := gatewaytest.NewMint(7, 5)
		if request.GetAction().RequestId = requestID; test.hasSession {
			request.GetAction().Session = &meridianv1.Session{Location: 9, Incarnation: 1}
			request.GetAction().Leases = []*meridianv1.Lease{{Account: 7, Epoch: 1}}
		}
		if test.isSent {
			results := gatewaytest.Submit(t, ledger, request)
			node.ReceiveCall().Fail(routing.StatusUnavailable)
			results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAVAILABLE)
		}
		errs := make(chan error, 1)
		go func() {
			_, err := ledger.Resolve(t.Context(), 7, requestID)
			errs <- err
		}()
		resolution := node.ReceiveCall()
		resolution.Answer(&meridianv1.Response{})
		if err := gatewaytest.Receive(t, errs); err != nil || resolution.Command.IsWithSession != test.hasSession {
			t.Errorf("%s: error %v and with_session %t, expected nil and %t", name, err, resolution.Command.IsWithSession, test.hasSession)
		}
	}
}
