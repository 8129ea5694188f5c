package client_test

import (
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestStalledConnectionIsReplacedWithoutAnotherNode(t *testing.T) {
	t.Parallel()
	for _, isRepeated := range []bool{false, true} {
		cluster, proxy := startCluster(t, 1), &slowProxy{}
		credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE})
		// The port of the second address is out of range, so each dial fails without a socket.
		credentials.Addresses = []string{proxy.start(t, cluster, cluster.Nodes[0].Address), "127.0.0.1:70000"}
		if isRepeated {
			credentials.Addresses[1] = credentials.Addresses[0]
		}
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ledger.Close)
		proxy.stalledCount.Store(proxy.connectionCount.Load())
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		for len(results) == 0 {
			select {
			case call := <-cluster.Nodes[0].Calls:
				call.Answer(&meridianv1.Response{})
			case <-time.After(10 * time.Millisecond):
			}
		}
		results.Expect(t, client.OutcomeCommitted, codeOK)
	}
}

func TestLargestDurationsDoNotOverflow(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{RequestTimeout: math.MaxInt64, FailoverTimeout: math.MaxInt64, Retry: client.RetryPolicy{MaxBackoff: math.MaxInt64}})
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	cluster.Nodes[0].ReceiveCall().Fail(routing.StatusUnavailable)
	cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestTimeoutOfAReadsAttemptsGrows(t *testing.T) {
	cluster := startCluster(t, 1)
	results := gatewaytest.Submit(t, cluster.Dial(client.Options{RequestTimeout: time.Hour}), client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, Wallets: true}))
	first := cluster.Nodes[0].ReceiveCall()
	first.Reject(meridianv1.Code_CODE_DEADLINE_EXCEEDED)
	for range 3 {
		cluster.Nodes[0].ReceiveCall().Reject(meridianv1.Code_CODE_DEADLINE_EXCEEDED)
	}
	last := cluster.Nodes[0].ReceiveCall()
	if growth := last.Deadline - first.Deadline; growth < 50*time.Second {
		t.Errorf("the fifth attempt's deadline is %v after the first's, expected 55 s", growth)
	}
	last.Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}
