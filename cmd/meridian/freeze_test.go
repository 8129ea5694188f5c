package main

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func (r commandRunner) dialOperator() *client.Client {
	credentials, err := r.cluster.LoadCredentials("operator")
	if err != nil {
		r.t.Fatal(err)
	}
	ledger, err := client.Dial(r.t.Context(), client.Options{Credentials: credentials})
	if err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() { ledger.Close() })
	return ledger
}

func TestFrozenAccountsBidDoesNotFill(t *testing.T) {
	r := startCommandRunner(t)
	ledger := r.dialOperator()
	commit := func(request *meridianv1.Request) *meridianv1.ActionResult {
		response, err := ledger.Call(t.Context(), request)
		if err != nil {
			t.Fatal(err)
		}
		return response.Action
	}
	bidder, seller := client.Party{Account: 1}, client.Party{Account: 2}
	r.expectOutput("transaction_id", "compensate 1 --money 1=5000000 --ticket SUP-1")
	stack := commit(client.NewLoot(seller, client.Stack{Type: 34, Quantity: 5}).Request()).CreatedItemIds[0]
	commit(client.NewPlaceOrder(bidder, &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_BUY, Price: 1_000_000, Quantity: 5}))
	r.expectOutput("transaction_id", "freeze 1")
	sale := commit(client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{Commodity: 34, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 5, ItemId: stack}))
	if sale.Order.MoneyChange != 0 {
		t.Fatalf("the seller received %d, expected 0", sale.Order.MoneyChange)
	}
}

// writerFunc is an io.Writer that passes each write to itself.
type writerFunc func(text string)

func (w writerFunc) Write(data []byte) (int, error) {
	w(string(data))
	return len(data), nil
}

func TestFreezeWaitsUntilItHasAResult(t *testing.T) {
	r := startCommandRunner(t)
	ledger := r.dialOperator()
	changeNodes := func(change func(*localcluster.Node) error) {
		for _, node := range r.cluster.Nodes() {
			if err := change(node); err != nil {
				t.Fatal(err)
			}
		}
	}
	changeNodes((*localcluster.Node).Pause)
	var reports string
	progress := writerFunc(func(text string) {
		if reports == "" {
			changeNodes((*localcluster.Node).Resume)
		}
		reports += text
	})
	freeze := client.NewAction(client.Party{Account: 7}, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}})
	if _, err := callUntilResult(t.Context(), ledger, freeze, progress); err != nil || !strings.HasPrefix(reports, "Still waiting") {
		t.Fatalf("error %v after the reports %q, expected success after a report", err, reports)
	}
	if history := r.expectOutput(".*", "inspect history 7"); strings.Count(history, `".freeze"`) != 1 {
		t.Fatalf("history %s, expected one freeze", history)
	}
}

func TestFreezeCommandsRepeatTheirActionBeyondATimeout(t *testing.T) {
	for _, name := range []string{"freeze", "unfreeze"} {
		cluster, path := gatewaytest.NewCluster(t), filepath.Join(t.TempDir(), "operator.json")
		node := cluster.StartNode(gateway.Options{})
		if err := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR}).Save(path); err != nil {
			t.Fatal(err)
		}
		root, reports, errs := newRootCommand(), make(chan string, 100), make(chan error, 1)
		root.SetOut(io.Discard)
		root.SetErr(writerFunc(func(text string) { reports <- text }))
		root.SetArgs([]string{name, "7", "--credentials", path})
		go func() { errs <- root.ExecuteContext(t.Context()) }()
		requestID := node.ReceiveCall().Command.RequestID
		gatewaytest.Receive(t, reports)
		for isRunning := true; isRunning; {
			select {
			case call := <-node.Calls:
				if call.Answer(&meridianv1.Response{}); call.Command.RequestID != requestID {
					t.Fatalf("%s: request ID %x, expected %x", name, call.Command.RequestID, requestID)
				}
			case err := <-errs:
				if isRunning = false; err != nil {
					t.Fatalf("%s: %v", name, err)
				}
			}
		}
	}
}
