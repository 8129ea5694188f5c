package gateway_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func newLocationRenewal(location uint64) *meridianv1.Request {
	renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: location, Incarnation: 1}}
	return &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_RenewSession{RenewSession: renewal}}
}

// newLocationCheckout checks out the account with the number of location.
func newLocationCheckout(location uint64) *meridianv1.Request {
	return &meridianv1.Request{Tag: 1, Body: &meridianv1.Request_Action{Action: &meridianv1.Action{
		Actor: location, RequestId: client.NewRequestID(), Session: &meridianv1.Session{Location: location, Incarnation: 1},
		Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}},
	}}}
}

func TestStreamThatNamesThousandsOfLocationsHasLimitedCallsOnAShard(t *testing.T) {
	for name, test := range map[string]struct {
		newRequest    func(location uint64) *meridianv1.Request
		expectedCount int
	}{"renewals": {newLocationRenewal, 3072}, "checkouts": {newLocationCheckout, 8192}} {
		t.Run(name, func(t *testing.T) {
			cluster, slotMap := gatewaytest.NewCluster(t), command.NewSlotMap(2)
			cluster.SlotMap = slotMap
			node := cluster.StartNode(gateway.Options{})
			operator := issueCredentials(cluster, meridianv1.Role_ROLE_OPERATOR)
			ledger := meridianv1.NewLedgerClient(dialGRPC(t, operator, operator.Token))
			flooding, other := mustSucceed(ledger.Exchange(t.Context())), mustSucceed(ledger.Exchange(t.Context()))
			accounts, flood := findAccounts(slotMap), &meridianv1.RequestBatch{}
			for location := uint64(100); len(flood.Requests) < test.expectedCount+100; location++ {
				if slotMap.FindShard(command.AccountSlot(location)) == 1 {
					flood.Requests = append(flood.Requests, test.newRequest(location))
				}
			}
			flood.Requests = append(flood.Requests, test.newRequest(accounts[2]))
			// The second round shows that the answers free the stream's share.
			for range 2 {
				mustSucceed(0, flooding.Send(flood))
				calls := []*gatewaytest.Call{node.ReceiveCall()}
				for calls[len(calls)-1].Command.Actor != accounts[2] {
					calls = append(calls, node.ReceiveCall())
				}
				if len(calls)-1 != test.expectedCount {
					t.Fatalf("%d calls of one stream are in flight on shard 1, expected %d", len(calls)-1, test.expectedCount)
				}
				mustSucceed(0, other.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{test.newRequest(accounts[1])}}))
				for _, call := range append(calls, node.ReceiveCall()) {
					call.Answer(&meridianv1.Response{})
				}
				countCodes(flooding, len(flood.Requests))
			}
		})
	}
}
