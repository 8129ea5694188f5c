package client_test

import (
	"cmp"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func openSession(t *testing.T, cluster *gatewaytest.Cluster, options client.SessionOptions) *client.Session {
	return openClientSession(t, cluster, cluster.Dial(client.Options{}), options)
}

func openClientSession(t *testing.T, cluster *gatewaytest.Cluster, ledger *client.Client, options client.SessionOptions) *client.Session {
	// The response may state a timeout above the gateway's maximum, which keeps renewals out of a test.
	timeoutMs := uint32(cmp.Or(options.Timeout.Milliseconds(), command.DefaultSessionTimeoutMilliseconds))
	options.Timeout = min(options.Timeout, time.Hour)
	go func() {
		call := <-cluster.Nodes[0].Calls
		call.Answer(&meridianv1.Response{Session: &meridianv1.SessionResult{
			Session: &meridianv1.Session{Location: options.Location, Incarnation: 3}, TimeoutMs: timeoutMs,
		}})
	}()
	session, err := ledger.OpenSession(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func TestSessionRenewsUntilRevokedAndNeverReopens(t *testing.T) {
	cluster, revocations := startCluster(t, 1), make(chan error, 2)
	node := cluster.Nodes[0]
	session := openSession(t, cluster, client.SessionOptions{
		Location: 9, Timeout: 200 * time.Millisecond, OnRevoked: func(err error) { revocations <- err },
	})
	for renewalCount := 0; session.Err() == nil; renewalCount++ {
		select {
		case renewal := <-node.Calls:
			if renewal.Command.Type != command.TypeRenewSession || renewal.Command.Session != (command.Session{Location: 9, Incarnation: 3}) {
				t.Fatalf("command %+v, expected a renewal of session 9/3", renewal.Command)
			}
			switch renewalCount {
			case 0:
				renewal.Answer(&meridianv1.Response{})
			case 1:
				renewal.Fail(routing.StatusUnavailable)
			case 2: // The attempt is lost.
			default:
				renewal.Reject(meridianv1.Code_CODE_SESSION_REVOKED)
			}
		case err := <-revocations:
			revocations <- err
		case <-time.After(gatewaytest.Timeout):
			t.Fatalf("no renewal after %d", renewalCount)
		}
	}
	if err := gatewaytest.Receive(t, revocations); client.GetCode(err) != meridianv1.Code_CODE_SESSION_REVOKED {
		t.Fatalf("OnRevoked(%v), expected CODE_SESSION_REVOKED", err)
	}
	gatewaytest.Submit(t, session, client.NewLoot(client.Party{Account: 7, Epoch: 1}, client.Stack{Type: 1, Quantity: 1}).Request())
	call := node.ReceiveCall()
	for call.Command.Type == command.TypeRenewSession {
		call = node.ReceiveCall()
	}
	if call.Command.Type != command.TypeTransaction || call.Command.Session.Incarnation != 3 {
		t.Fatalf("command %+v, expected the action under the revoked incarnation 3", call.Command)
	}
}

func TestLostLeaseIsReportedOnceBeforeTheResult(t *testing.T) {
	cluster, losses := startCluster(t, 1), make(chan *meridianv1.Lease, 2)
	session := openSession(t, cluster, client.SessionOptions{
		Location: 9, Timeout: time.Hour, OnLeaseLost: func(lease *meridianv1.Lease) { losses <- lease },
	})
	for range 2 {
		results := gatewaytest.Submit(t, session, client.NewLoot(client.Party{Account: 7, Epoch: 4}, client.Stack{Type: 1, Quantity: 1}).Request())
		cluster.Nodes[0].ReceiveCall().Answer(newStaleLeaseResponse(7, 5))
		results.Expect(t, client.OutcomeRejected, meridianv1.Code_CODE_STALE_LEASE)
		if len(losses) != 1 {
			t.Fatalf("%d calls of OnLeaseLost, expected 1", len(losses))
		}
	}
	if lease := <-losses; lease.Account != 7 || lease.Epoch != 4 {
		t.Errorf("lost lease %v, expected account 7, epoch 4", lease)
	}
}

func TestRenewalLeavesNodeThatCannotReachItsShard(t *testing.T) {
	cluster := startCluster(t, 2)
	openSession(t, cluster, client.SessionOptions{Location: 9, Timeout: 200 * time.Millisecond})
	// The first node answers pings but no renewal, and the client never suspects it.
	if call := cluster.Nodes[1].ReceiveCall(); call.Command.Type != command.TypeRenewSession {
		t.Fatalf("command %+v on the second node, expected a renewal", call.Command)
	}
}
