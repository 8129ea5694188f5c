package query_test

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// outdatedHints answers every hint with the answer to the first, as a deposed leader would.
type outdatedHints struct {
	*querytest.Cluster
	firstCall   routing.Call
	firstAnswer []byte
	repeatCount int
}

func (h *outdatedHints) Submit(calls []routing.Call) {
	switch call := calls[0]; {
	case !command.PeekHeader(call.Payload).IsHint:
		h.Cluster.Submit(calls)
	case h.firstAnswer == nil:
		h.firstCall, call.Sink = call, h
		h.Cluster.Submit([]routing.Call{call})
	default:
		h.repeatCount++
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, h.firstAnswer)
	}
}

func (h *outdatedHints) DeliverReply(token uint64, status routing.Status, payload []byte) {
	h.firstAnswer = bytes.Clone(payload)
	h.firstCall.Sink.DeliverReply(token, status, payload)
}

func TestListOrdersCorrectsAnOutdatedHint(t *testing.T) {
	cluster := querytest.Start(t, 2)
	hints := &outdatedHints{Cluster: cluster}
	service := query.NewService(hints, cluster.GetRuntime())
	cluster.Commit(newTransaction(1, "fund").MintMoney(1, 1, 100).Request())
	for bookCount := 1; bookCount <= 3; bookCount++ {
		placeBids(cluster, 1, uint32(bookCount), 1)
		response := service.Handle(cluster.NewContext(), &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 1}}})
		if len(response.GetOrders().GetBooks()) != bookCount || hints.repeatCount != bookCount-1 {
			t.Fatalf("response %v after %d outdated hints, expected %d books", response, hints.repeatCount, bookCount)
		}
	}
}

func TestGetItemCorrectsAnOutdatedHint(t *testing.T) {
	cluster := querytest.Start(t, 2)
	hints := &outdatedHints{Cluster: cluster}
	service := query.NewService(hints, cluster.GetRuntime())
	itemID := cluster.Commit(client.NewLoot(client.Party{Account: 1}, client.Stack{Type: 5, Quantity: 1}).Request()).Action.CreatedItemIds[0]
	for owner := uint64(1); owner <= 6; owner++ {
		response := service.Handle(cluster.NewContext(), &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}})
		if response.GetItem().GetAccount() != owner || hints.repeatCount != int(owner-1) {
			t.Fatalf("response %v after %d outdated hints, expected the owner %d", response, hints.repeatCount, owner)
		}
		cluster.Commit(newTransaction(owner, "give").MoveItem(owner, itemID, client.Destination{Account: owner + 1}).Request())
	}
}

// delayedIndex commits a transaction between the read of a book and the concurrent read of the order index.
type delayedIndex struct {
	*querytest.Cluster
	commit func()
}

func (d *delayedIndex) Submit(calls []routing.Call) {
	if commit := d.commit; commit != nil && len(calls) > 1 {
		d.commit = nil
		book := &forwardedReply{call: calls[1], done: make(chan struct{})}
		call := calls[1]
		call.Sink = book
		d.Cluster.Submit([]routing.Call{call})
		<-book.done
		commit()
		calls = calls[:1]
	}
	d.Cluster.Submit(calls)
}

type forwardedReply struct {
	call routing.Call
	done chan struct{}
}

func (f *forwardedReply) DeliverReply(token uint64, status routing.Status, payload []byte) {
	f.call.Sink.DeliverReply(token, status, payload)
	close(f.done)
}

func TestListOrdersHasAnOrderPlacedBetweenItsReads(t *testing.T) {
	cluster := querytest.Start(t, 2)
	cluster.Commit(newTransaction(1, "fund").MintMoney(1, 1, 100).Request())
	placeBids(cluster, 1, 1, 1)
	service := query.NewService(&delayedIndex{Cluster: cluster, commit: func() { placeBids(cluster, 1, 1, 1) }}, cluster.GetRuntime())
	response := service.Handle(cluster.NewContext(), &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 1}}})
	if books := response.GetOrders().GetBooks(); len(books) != 1 || len(books[0].Book.Orders) != 2 {
		t.Fatalf("response %v, expected one book with 2 orders", response)
	}
}
