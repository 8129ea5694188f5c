package query_test

import (
	"slices"
	"sync"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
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
