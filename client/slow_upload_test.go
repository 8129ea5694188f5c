package client_test

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// The ping waits behind the request, and only incoming bytes count as a sign of life.
func TestKnownIssueSlowUploadCausesAFailover(t *testing.T) {
	t.Parallel()
	proxy := slowProxy{uploadDelay: 200 * time.Millisecond}
	cluster := startCluster(t, 1)
	credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE})
	credentials.Addresses = []string{proxy.start(t, cluster.Nodes[0].Address)}
	ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, FailoverTimeout: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	request := client.NewTransaction(client.Party{Account: 7}, "large").SetMetadata(make([]byte, 1<<20)).MintMoney(7, 1, 5).Request()
	request.TimeoutMs = 10_000
	_, err = ledger.Call(t.Context(), request)
	var violation error
	if count := proxy.connectionCount.Load(); count > 1 {
		violation = fmt.Errorf("%d connections to a healthy node, and the call ended with %w", count, err)
	}
	knownissue.ExpectFailure(t, violation)
}
