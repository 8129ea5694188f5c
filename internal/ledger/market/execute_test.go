package market

import (
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestFillsExecuteAtTheRestingPrice(t *testing.T) {
	f := newFixture(t)
	requireEqual(t, "resting bid", f.placeOrder(buyer, buy, 10, 100), command.BookOutcome{OrderID: 1, RestingQuantity: 100, MoneyChange: -1000})
	requireEqual(t, "ask at 8", f.placeOrder(seller, sell, 8, 100),
		command.BookOutcome{OrderID: 2, FilledQuantity: 100, FilledValue: 1000, Fee: 10, MoneyChange: 990, QuantityTaken: 100})
	requireEqual(t, "buyer's payable", f.readBook(buyer).PayableQuantity, 100)

	f.placeOrder(seller, sell, 8, 100)
	requireEqual(t, "bid at 10", f.placeOrder(buyer, buy, 10, 100),
		command.BookOutcome{OrderID: 4, FilledQuantity: 100, FilledValue: 800, MoneyChange: -800, QuantityDelivered: 100})
	requireEqual(t, "seller's payable", f.readBook(seller).PayableMoney, 792)
}

func TestFeeIsExactForTheLargestValue(t *testing.T) {
	f := newFixture(t)
	f.placeOrder(buyer, buy, math.MaxInt64, 1)
	const fee = 92233720368547758
	requireEqual(t, "outcome", f.placeOrder(seller, sell, 1, 1), command.BookOutcome{
		OrderID: 2, FilledQuantity: 1, FilledValue: math.MaxInt64, Fee: fee, MoneyChange: command.MaxDirectProceeds, QuantityTaken: 1, HasPayable: true,
	})
	requireEqual(t, "payable", f.readBook(seller).PayableMoney, math.MaxInt64-fee-command.MaxDirectProceeds)
}

func TestMatchingStopsBeforeTheTotalValueOverflows(t *testing.T) {
	f := newFixture(t)
	f.placeOrder(buyer, buy, 1<<62, 1)
	f.placeOrder(buyer, buy, 1<<62, 1)
	outcome := f.placeOrder(seller, sell, 1, 2)
	requireEqual(t, "filled, resting and taken quantity", []int64{outcome.FilledQuantity, outcome.RestingQuantity, outcome.QuantityTaken}, []int64{1, 0, 1})
}

func TestMatchingStopsAtTheActorsOwnOrder(t *testing.T) {
	f := newFixture(t)
	f.placeOrder(seller, sell, 10, 1)
	f.placeOrder(buyer, sell, 11, 1)
	f.placeOrder(seller, sell, 12, 1)
	requireEqual(t, "outcome", f.placeOrder(buyer, buy, 12, 3),
		command.BookOutcome{OrderID: 4, FilledQuantity: 1, FilledValue: 10, MoneyChange: -10, QuantityDelivered: 1})
	view := f.readBook(buyer)
	requireEqual(t, "bid and ask level counts", []int{len(view.Bids), len(view.Asks)}, []int{0, 2})
}

func TestFillsAndCancellationsAreBounded(t *testing.T) {
	f := newFixture(t)
	for range 2*command.MaxFillCount + 1 {
		f.placeOrder(seller, sell, 10, 1)
	}
	outcome := f.placeOrder(buyer, buy, 10, 3*command.MaxFillCount)
	requireEqual(t, "filled and resting quantity", []int64{outcome.FilledQuantity, outcome.RestingQuantity}, []int64{command.MaxFillCount, 0})
	requireEqual(t, "cancelled order count", len(f.runCommand(newCancellation(seller)).ClosedOrderIDs), command.MaxFillCount)
	requireEqual(t, "remaining order", f.readBook(seller).Orders[0].Id, 2*command.MaxFillCount+1)
}

func TestCancellationReturnsOnlyTheRemainder(t *testing.T) {
	f := newFixture(t)
	orderID := f.placeOrder(seller, sell, 10, 10).OrderID
	f.placeOrder(buyer, buy, 10, 6)
	requireEqual(t, "cancellation after a fill", f.runCommand(newCancellation(seller, orderID)),
		command.BookOutcome{QuantityDelivered: 4, ClosedOrderIDs: []uint64{orderID}, HasPayable: true})
	f.requireRejection(newCancellation(seller, orderID), meridianv1.Code_CODE_ORDER_NOT_FOUND)

	orderID = f.placeOrder(seller, sell, 10, 10).OrderID
	requireEqual(t, "returned quantity before a fill", f.runCommand(newCancellation(seller, orderID)).QuantityDelivered, 10)
	requireEqual(t, "filled quantity", f.placeOrder(buyer, buy, 10, 6).FilledQuantity, 0)
}

func TestCancellationIsRejectedWhole(t *testing.T) {
	f := newFixture(t)
	f.requireRejection(newCancellation(seller, 99), meridianv1.Code_CODE_ORDER_NOT_FOUND)
	requireEqual(t, "usage after a rejection", f.Usage(), Usage{})
	ownID, otherID := f.placeOrder(seller, sell, 10, 1).OrderID, f.placeOrder(bystander, sell, 10, 1).OrderID
	f.requireRejection(newCancellation(seller, ownID, otherID), meridianv1.Code_CODE_ORDER_NOT_FOUND)
	requireEqual(t, "open order count", f.readBook(0).Asks[0].OrderCount, 2)
}

func TestCancellationDefersGoodsBeyondOneStack(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.placeOrder(seller, sell, 1, math.MaxInt64)
	}
	requireEqual(t, "level quantity", f.readBook(0).Asks[0].Quantity, math.MaxInt64)
	requireEqual(t, "outcome", f.runCommand(newCancellation(seller)),
		command.BookOutcome{QuantityDelivered: math.MaxInt64, ClosedOrderIDs: []uint64{1, 2, 3}, HasPayable: true})
	for _, expected := range [][]command.Operation{
		{newSettle(seller, 0, math.MaxInt64)},
		{newSettle(seller, 0, math.MaxInt64), newMarkerRemoval(seller, 1)},
	} {
		settlement := f.buildSettlement()
		requireEqual(t, "operations", settlement.Operations, expected)
		f.commitSettlement(settlement, math.MaxInt64)
	}
	requireEqual(t, "HasPayables", f.HasPayables(1), false)
}

func TestAmendmentKeepsPriorityOnlyAtTheSamePrice(t *testing.T) {
	f := newFixture(t)
	firstID, secondID := f.placeOrder(buyer, buy, 10, 5).OrderID, f.placeOrder(bystander, buy, 10, 5).OrderID
	requireEqual(t, "reduction", f.runCommand(newAmendment(buyer, firstID, 10, 3, 0)), command.BookOutcome{OrderID: firstID, RestingQuantity: 3, MoneyChange: 20})
	f.placeOrder(seller, sell, 10, 1)
	requireEqual(t, "filled order", f.effects.Effects()[0].OrderId, firstID)

	f.requireRejection(newAmendment(buyer, firstID, 11, 5, 1), meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	requireEqual(t, "money change", f.runCommand(newAmendment(buyer, firstID, 11, 5, 2)).MoneyChange, -2)
	f.runCommand(newAmendment(buyer, firstID, 10, 5, 0))
	f.placeOrder(seller, sell, 10, 1)
	requireEqual(t, "filled order", f.effects.Effects()[0].OrderId, secondID)
}

func TestHaltedBookAllowsOnlyCancellation(t *testing.T) {
	f := newFixture(t)
	orderID := f.placeOrder(seller, sell, 10, 1).OrderID
	f.runCommand(&command.Command{Type: command.TypeHaltBook, Order: command.Order{Commodity: ore}, Flag: true})
	f.restartMarket()
	f.requireRejection(newPlacement(buyer, buy, 10, 1), meridianv1.Code_CODE_BOOK_HALTED)
	f.requireRejection(newAmendment(seller, orderID, 11, 1, 0), meridianv1.Code_CODE_BOOK_HALTED)
	requireEqual(t, "returned quantity", f.runCommand(newCancellation(seller)).QuantityDelivered, 1)
}

func TestExpiryIsBoundedAndRefundsOnce(t *testing.T) {
	f := newFixture(t)
	placement := newPlacement(buyer, buy, 10, 1)
	placement.Order.ExpireTime = 50
	for range maxExpiredOrderCount + 1 {
		f.runCommand(placement)
	}
	requireEqual(t, "expiry before the time", f.ExpireOrders(49, &f.effects), false)
	for _, expectedCount := range []int{maxExpiredOrderCount, 1, 0} {
		f.restartMarket()
		f.effects.Reset()
		requireEqual(t, "expired", f.ExpireOrders(50, &f.effects), expectedCount > 0)
		requireEqual(t, "effect count", len(f.effects.Effects()), expectedCount)
	}
	requireEqual(t, "payable", f.readBook(buyer).PayableMoney, 10*(maxExpiredOrderCount+1))
	requireEqual(t, "NextExpireTime", f.NextExpireTime(), 0)
}

func TestBookKeepsTheMostRecentCandles(t *testing.T) {
	const minuteCount = 3*command.MaxCandleCount + 7
	f := newFixture(t)
	for minute := range int64(minuteCount) {
		for index, price := range []int64{5, 9, 2, 6} {
			f.timestamp = minute*int64(time.Minute) + int64(index)
			f.placeOrder(seller, sell, minute+price, 3)
			f.placeOrder(buyer, buy, minute+price, 3)
			if minute == 100 || minute == 500 {
				f.restartMarket()
			}
		}
	}
	f.restartMarket()
	candles := f.readBook(0).Candles
	requireEqual(t, "candle count", len(candles), command.MaxCandleCount)
	for index, actual := range candles {
		minute := int64(minuteCount - command.MaxCandleCount + index)
		requireEqual(t, "candle", actual, &meridianv1.Candle{
			StartTime: minute * int64(time.Minute), Open: minute + 5, High: minute + 9, Low: minute + 2, Close: minute + 6, Volume: 12,
		})
	}
}
