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
func TestSlowUploadCausesNoFailover(t *testing.T) {
	simulateEachProtocol(t, 1, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		proxy := slowProxy{uploadDelay: 200 * time.Millisecond}
		cluster.Nodes[0].Address, options.FailoverTimeout = proxy.start(t, cluster, cluster.Nodes[0].Address), time.Second
		results := gatewaytest.Submit(t, cluster.Dial(options), newLargeRequest())
		cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
		if count := proxy.connectionCount.Load(); count > 1 {
			t.Errorf("%d connections to a healthy node, expected 1", count)
		}
	})
}
