package gateway_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func TestLeastFailoverTimeoutFollowsTheNumberOfClients(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}, ProcessorCount: 1})
	credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR})
	ledger := meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token, "h2"))
	renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: 1, Incarnation: 1}}
	renew := func(stream meridianv1.Ledger_ExchangeClient) (timeoutMs uint32) {
		if err := stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{{Tag: 1, Body: &meridianv1.Request_RenewSession{RenewSession: renewal}}}}); err != nil {
			t.Fatal(err)
		}
		return mustSucceed(stream.Recv()).MinFailoverTimeoutMs
	}
	first := mustSucceed(ledger.Exchange(newTimeoutContext(t)))
	if timeoutMs, repeatedMs := renew(first), renew(first); timeoutMs != 1 || repeatedMs != 0 {
		t.Fatalf("the only client got %d and then %d ms, expected 1 and no repeat", timeoutMs, repeatedMs)
	}
	var last meridianv1.Ledger_ExchangeClient
	for index := range 400 {
		if index%50 == 0 {
			ledger = meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token, "h2"))
		}
		last = mustSucceed(ledger.Exchange(newTimeoutContext(t)))
		renew(last)
	}
	if timeoutMs := renew(first); timeoutMs != 400 {
		t.Fatalf("one of 401 clients of a processor got %d ms, expected 400", timeoutMs)
	}
	if err := last.CloseSend(); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the timeout has fallen", func() bool { return renew(first) == 1 })
}
