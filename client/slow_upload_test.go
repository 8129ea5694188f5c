package client_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// A ping waits behind the request, so the node has to show by itself that it is receiving.
func TestSlowUploadCausesNoFailover(t *testing.T) {
	t.Parallel()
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
		request := client.NewTransaction(client.Party{Account: 7}, "large").SetMetadata(make([]byte, 1<<20)).MintMoney(7, 1, 5).Request()
		request.TimeoutMs = 10_000
		_, err = ledger.Call(t.Context(), request)
		if count := proxy.connectionCount.Load(); count > 1 {
			t.Errorf("%d connections to a healthy node, and the call ended with %v", count, err)
		}
	})
}
