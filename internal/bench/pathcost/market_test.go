package pathcost

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	priceLevelCount    = 1000
	settlementIdleTime = 150 * time.Millisecond
)

// placeBids places orderCount bids for one unit, by accountCount consecutive accounts in turn.
func (f *fixture) placeBids(b *testing.B, commodity uint32, firstAccount uint64, accountCount, orderCount int) {
	f.commitAll(b, orderCount, func(index int) *meridianv1.Request {
		order := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: int64(100 + index%priceLevelCount), Quantity: 1}
		return client.NewPlaceOrder(client.Party{Account: firstAccount + uint64(index%accountCount)}, order)
	})
}

// waitForSettlement returns when the book has had no settlement for settlementIdleTime.
func waitForSettlement(call callFunc, commodity uint32) {
	for {
		time.Sleep(settlementIdleTime)
		query := &meridianv1.ListHistory{Commodity: commodity, Kind: ".settlement", Limit: 1, MinTimestamp: time.Now().Add(-settlementIdleTime).UnixNano()}
		if page := call(&meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}}).History; len(page.GetRecords()) == 0 {
			return
		}
	}
}

func BenchmarkMarket(b *testing.B) {
	f := startFixture(b)
	firstMaker := f.importAccounts(b, command.MaxFillCount, makeContent(60, false))
	f.measureRequests(b, "sweep", []int{200, 2000, command.MaxFillCount}, func(b *testing.B, call callFunc, fillCount int) sample {
		seller := client.Party{Account: f.allocateAccounts(1)}
		commodity, quantity := f.allocateRemoteCommodity(seller.Account), int64(fillCount)
		f.placeBids(b, commodity, firstMaker, fillCount, fillCount)
		stack := call(client.NewLoot(seller, client.Stack{Type: commodity, Quantity: quantity}).Request()).Action.CreatedItemIds[0]
		request := client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: quantity, ItemId: stack})
		return sample{
			run: func() {
				if filled := call(request).Action.Order.FilledQuantity; filled != quantity {
					b.Fatalf("the order filled %d units, expected %d", filled, quantity)
				}
			},
			finish: func() { waitForSettlement(call, commodity) },
		}
	})
	createTrader := func(b *testing.B, orderCount int) (account uint64, commodity uint32) {
		account = f.importAccounts(b, 1, makeContent(0, false))
		commodity = f.allocateRemoteCommodity(account)
		f.placeBids(b, commodity, account, 1, orderCount)
		return account, commodity
	}
	f.measureRequests(b, "cancel_all", []int{200, 2000, 20_000}, func(b *testing.B, call callFunc, orderCount int) sample {
		account, commodity := createTrader(b, orderCount)
		cancellation := &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: commodity, All: true}}}
		return sample{run: func() {
			if count := call(client.NewAction(client.Party{Account: account}, cancellation)).Action.Order.CancelledOrderCount; int(count) != orderCount {
				b.Fatalf("%d orders were cancelled, expected %d", count, orderCount)
			}
		}}
	})
	traders := map[int]uint64{}
	f.measureRequests(b, "list_orders", []int{200, 2000, 20_000, 200_000}, func(b *testing.B, call callFunc, orderCount int) sample {
		if traders[orderCount] == 0 {
			traders[orderCount], _ = createTrader(b, orderCount)
		}
		return sample{run: func() {
			query, count := &meridianv1.ListOrders{Account: traders[orderCount]}, 0
			for hasMore := true; hasMore; hasMore = query.After != nil {
				page := call(&meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: query}}).Orders
				count, query.After = count+len(page.Books[0].Book.Orders), page.Next
			}
			if count != orderCount {
				b.Fatalf("%d orders are listed, expected %d", count, orderCount)
			}
		}}
	})
}
