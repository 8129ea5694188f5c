package query_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

func placeBids(cluster *querytest.Cluster, account uint64, commodity uint32, count int) []uint64 {
	const workerCount = 200
	orderIDs := make([]uint64, count)
	var group sync.WaitGroup
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				order := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}
				orderIDs[index] = cluster.Call(client.NewPlaceOrder(client.Party{Account: account}, order)).GetAction().GetOrder().GetOrderId()
			}
		})
	}
	group.Wait()
	slices.Sort(orderIDs)
	return orderIDs
}

func TestOrderReadsAreBoundedAndPaged(t *testing.T) {
	cluster := querytest.Start(t, 2)
	cluster.Commit(newTransaction(1, "fund").MintMoney(1, 1, 1e6).MintMoney(2, 1, 1).Request())
	expected := slices.Concat(placeBids(cluster, 1, 1, 3), placeBids(cluster, 1, 2, command.MaxOrderPageSize+5), placeBids(cluster, 1, 3, 3))

	var listed []uint64
	var pageCount int
	for query := (&meridianv1.ListOrders{Account: 1}); pageCount == 0 || query.After != nil; pageCount++ {
		page := runQuery(cluster, query).Orders
		for _, orders := range page.Books {
			for _, order := range orders.Book.Orders {
				listed = append(listed, order.Id)
			}
		}
		query.After = page.Next
	}
	if !slices.Equal(listed, expected) || pageCount != 2 {
		t.Errorf("%d pages list %d orders, expected 2 pages with the %d placed ones", pageCount, len(listed), len(expected))
	}

	accounts := []*meridianv1.AccountQuery{{Account: 1, Orders: true}, {Account: 2, Orders: true}}
	read := cluster.Commit(client.NewRead(&meridianv1.BookQuery{Commodity: 2, Account: 1}, accounts...)).Read
	if count := len(read.Book.Orders); count != command.MaxOrderPageSize || !read.Book.HasMoreOrders {
		t.Errorf("the book has %d orders and has_more_orders %t, expected a full page and true", count, read.Book.HasMoreOrders)
	}
	if view := read.Accounts[0]; len(view.Orders) != command.MaxOrderPageSize/2 || !view.HasMoreOrders {
		t.Errorf("the index has %d orders and has_more_orders %t, expected half a page and true", len(view.Orders), view.HasMoreOrders)
	}

	orderIDs := []uint64{expected[0], placeBids(cluster, 2, 1, 1)[0], expected[3]}
	book := cluster.Commit(client.NewRead(&meridianv1.BookQuery{Commodity: 1, Account: 1, OrderIds: orderIDs})).Read.Book
	if len(book.Orders) != 1 || book.Orders[0].Id != expected[0] {
		t.Errorf("order_ids %v returned %v, expected only the first, which is of this account and book", orderIDs, book.Orders)
	}
}

// exhaustedCluster refuses each read that has a limit and no reservation, as shards without work budget refuse a large one.
type exhaustedCluster struct {
	*querytest.Cluster
	refusedCount atomic.Int64
}

func (c *exhaustedCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		var read command.Command
		if movequeue.IsRequest(call.Payload) || read.Decode(call.Payload) != nil || !read.HasMoveLimit || read.ReservedMoveBytes != 0 {
			c.Cluster.Submit([]routing.Call{call})
			continue
		}
		c.refusedCount.Add(1)
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, codec.AppendProto(nil, &meridianv1.Response{Error: economy.NewLargeMoveRefusal(9 << 10)}))
	}
}

func TestListOfOrdersReservesTheWorkThatAShardRefuses(t *testing.T) {
	cluster := &exhaustedCluster{Cluster: querytest.Start(t, 2)}
	cluster.Commit(newTransaction(1, "fund").MintMoney(1, 1, 1e6).Request())
	placeBids(cluster.Cluster, 1, 1, 3)
	request := &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: 1}}}
	response := query.NewService(cluster, cluster.GetRuntime()).Handle(cluster.NewContext(), request)
	if books := response.Orders.GetBooks(); len(books) != 1 || len(books[0].Book.Orders) != 3 || cluster.refusedCount.Load() == 0 {
		t.Errorf("response %v after %d refusals, expected 3 orders after at least one", response, cluster.refusedCount.Load())
	}
}
