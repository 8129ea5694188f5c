package client_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// newLargeRequest returns an action of about 1 MB.
func newLargeRequest() *meridianv1.Request {
	transaction := client.NewTransaction(client.Party{Account: 7}, "large")
	for range 1000 {
		transaction.MintItem(client.Stack{Type: 1, Quantity: 1, Attributes: make([]byte, 1024)}, client.Destination{Account: 7})
	}
	request := transaction.Request()
	request.TimeoutMs = 60_000
	return request
}

// A ping waits behind the request, so the node has to show by itself that it is receiving.
// The test is not parallel with the package's others, which can stall the proxy and the node in this process.
func TestSlowUploadCausesNoFailover(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		t.Parallel()
		proxy := slowProxy{uploadDelay: 200 * time.Millisecond}
		cluster := startCluster(t, 1)
		credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE})
		credentials.Addresses = []string{proxy.start(t, cluster.Nodes[0].Address)}
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, Protocol: protocol, EventLoop: loop, FailoverTimeout: time.Second})
		if err != nil {
			t.Fatal(err)
		}
		defer ledger.Close()
		results := gatewaytest.Submit(t, ledger, newLargeRequest())
		cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
		if count := proxy.connectionCount.Load(); count > 1 {
			t.Errorf("%d connections to a healthy node, expected 1", count)
		}
	})
}
