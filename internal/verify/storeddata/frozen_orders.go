package storeddata

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxSettlementReadCount bounds the reads that wait for the cancellation of one account's orders.
const maxSettlementReadCount = 20_000

type position struct {
	account   uint64
	commodity uint32
}

// frozenOrders holds the open orders that the first release showed for frozen accounts. The upgrade cancels them.
type frozenOrders map[position][]*meridianv1.Order

// findFrozenOrders collects them from the reads among requests, and their recorded responses.
func findFrozenOrders(requests []*meridianv1.Request, responses []*meridianv1.Response) frozenOrders {
	isFrozen, orders := map[uint64]bool{}, frozenOrders{}
	for index, response := range responses {
		for _, view := range response.Read.GetAccounts() {
			isFrozen[view.Account] = view.Status.GetFrozen()
		}
		if book := response.Read.GetBook(); len(book.GetOrders()) > 0 {
			orders[position{requests[index].GetRead().Book.Account, book.Commodity}] = book.Orders
		}
	}
	maps.DeleteFunc(orders, func(key position, _ []*meridianv1.Order) bool { return !isFrozen[key.account] })
	return orders
}

// waitForSettlement returns once the order index of each of the accounts is empty.
func (f frozenOrders) waitForSettlement(execute Executor) error {
	var accounts []uint64
	for key := range f {
		accounts = append(accounts, key.account)
	}
	slices.Sort(accounts)
	for _, account := range accounts {
		for readCount := 1; ; readCount++ {
			response := execute(NewAccountRead(account))
			if response.Read != nil && len(response.Read.Accounts[0].Orders) == 0 {
				break
			}
			if readCount == maxSettlementReadCount {
				return fmt.Errorf("frozen account %d has response %v after %d reads, expected no order", account, response, readCount)
			}
		}
	}
	return nil
}

// cancelInRead returns the result that the first release gave to request, with the orders cancelled and settled. Only
// the IDs of the returned stacks, and the inventory version after their delivery, are taken from actual.
func (f frozenOrders) cancelInRead(request *meridianv1.Read, recorded, actual *meridianv1.ReadResult) *meridianv1.ReadResult {
	expected := recorded.CloneVT()
	for key, orders := range f {
		if book := expected.Book; book.GetCommodity() == key.commodity {
			book.Bids, book.Asks = removeOrders(book.Bids, meridianv1.Side_SIDE_BUY, orders), removeOrders(book.Asks, meridianv1.Side_SIDE_SELL, orders)
			if request.Book.Account == key.account {
				book.Orders = nil
			}
		}
		for index, view := range expected.Accounts {
			if view.Account == key.account && index < len(actual.GetAccounts()) {
				returnEscrow(view, actual.Accounts[index], key.commodity, orders)
			}
		}
	}
	return expected
}

func removeOrders(levels []*meridianv1.PriceLevel, side meridianv1.Side, orders []*meridianv1.Order) []*meridianv1.PriceLevel {
	return slices.DeleteFunc(levels, func(level *meridianv1.PriceLevel) bool {
		for _, order := range orders {
			if order.Side == side && order.Price == level.Price {
				level.Quantity -= order.RemainingQuantity
				level.OrderCount--
			}
		}
		return level.OrderCount == 0
	})
}

func returnEscrow(expected, actual *meridianv1.AccountView, commodity uint32, orders []*meridianv1.Order) {
	var money, quantity int64
	for _, order := range orders {
		if order.Side == meridianv1.Side_SIDE_BUY {
			money += order.Price * order.RemainingQuantity
		} else {
			quantity += order.RemainingQuantity
		}
	}
	if money > 0 && (len(expected.Wallets) == 0 || expected.Wallets[0].Currency != currency) {
		expected.Wallets = slices.Insert(expected.Wallets, 0, &meridianv1.Wallet{Currency: currency})
	}
	if expected.Orders = nil; money > 0 {
		expected.Wallets[0].Balance += money
	}
	if quantity == 0 {
		return
	}
	stack, index := &meridianv1.Item{Type: commodity, Quantity: quantity, Version: 1}, len(expected.Items)
	for _, item := range actual.Items {
		itemIndex, isOld := slices.BinarySearchFunc(expected.Items, item.Id, func(old *meridianv1.Item, id uint64) int { return cmp.Compare(old.Id, id) })
		if !isOld && item.Type == commodity {
			stack.Id, index = item.Id, itemIndex
		}
	}
	expected.Items, expected.ItemCount = slices.Insert(expected.Items, index, stack), expected.ItemCount+1
	expected.Version = max(expected.Version+1, actual.Version)
}
