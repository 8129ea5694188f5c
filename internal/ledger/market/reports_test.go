package market

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// readReports returns the fields of a notification that settlement carries.
func (f *fixture) readReports(settlement *command.Command) *meridianv1.Notification {
	fields := &meridianv1.Notification{}
	for _, operation := range settlement.Operations {
		requireEqual(f.t, "error", fields.UnmarshalVT(operation.Attributes), nil)
	}
	return fields
}

func TestReportGrowsDuringItsSettlementAndSurvivesARestart(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	ask := newPlacement(seller, sell, 100, 10)
	ask.Metadata = []byte("station")
	orderID := f.runCommand(ask).OrderID
	describeFills := func(quantity, remainder int64) *meridianv1.Notification {
		return &meridianv1.Notification{SettledOrders: []*meridianv1.SettledOrder{{
			Commodity: ore, OrderId: orderID, Side: sell, Price: 100, Quantity: quantity, Fee: quantity, RemainingQuantity: remainder, Metadata: ask.Metadata,
		}}}
	}
	f.placeOrder(buyer, buy, 100, 1)
	f.placeOrder(buyer, buy, 100, 2)
	first := f.buildSettlement()
	requireEqual(t, "first report", f.readReports(first), describeFills(3, 7))
	f.placeOrder(buyer, buy, 100, 4)
	f.restartMarket()
	f.commitSettlement(first, math.MaxInt64)
	second := f.buildSettlement()
	requireEqual(t, "second report", f.readReports(second), describeFills(4, 3))
	f.commitSettlement(second, math.MaxInt64)
	requireEqual(t, "payables", f.HasPayables(1), false)
}

// settleAndReadReport commits a settlement with wallets that accept at most acceptLimit, and returns the fields of account's notification.
func (f *fixture) settleAndReadReport(account uint64, acceptLimit int64) *meridianv1.Notification {
	f.restartMarket()
	f.RetryPayables()
	settlement, encoded := f.buildSettlement(), []byte(nil)
	f.commitSettlement(settlement, acceptLimit)
	for index := range settlement.Operations {
		// The book's effects have the same amounts as the account's.
		if operation := &settlement.Operations[index]; operation.Account == account {
			encoded = f.AppendSettledOrders(encoded, operation, f.effects.Effects())
		}
	}
	fields := &meridianv1.Notification{}
	requireEqual(f.t, "error", fields.UnmarshalVT(encoded), nil)
	return fields
}

func (f *fixture) requireNamedOrders(account uint64, acceptLimit int64, expectedIDs ...uint64) {
	f.t.Helper()
	var orderIDs []uint64
	for _, order := range f.settleAndReadReport(account, acceptLimit).SettledOrders {
		orderIDs = append(orderIDs, order.OrderId)
	}
	requireEqual(f.t, "named orders", orderIDs, expectedIDs)
}

// fillOrder rests an order of seller, fills it and returns its ID.
func (f *fixture) fillOrder(side meridianv1.Side, price int64) uint64 {
	orderID := f.placeOrder(seller, side, price, 1).OrderID
	f.placeOrder(buyer, buy+sell-side, price, 1)
	return orderID
}

func TestOrderIsNamedWithTheFirstOfItsProceeds(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	f.setFees(&meridianv1.BookFees{})
	firstSale, secondSale, purchase, thirdSale := f.fillOrder(sell, 100), f.fillOrder(sell, 50), f.fillOrder(buy, 7), f.fillOrder(sell, 20)
	f.requireNamedOrders(seller, 0, purchase)
	f.requireNamedOrders(seller, 0)
	f.requireNamedOrders(seller, 10, firstSale)
	f.requireNamedOrders(seller, 90)
	f.requireNamedOrders(seller, 51, secondSale, thirdSale)
	f.requireNamedOrders(seller, math.MaxInt64)
	requireEqual(t, "payables", f.HasPayables(1), false)
	requireEqual(t, "reported order count", f.findBook(ore).reportedOrderCount, 0)
}

func TestOrdersBeyondTheLargestAmountWaitForTheirMoney(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	f.setFees(&meridianv1.BookFees{})
	firstSale, secondSale := f.fillOrder(sell, math.MaxInt64), f.fillOrder(sell, 5)
	f.requireNamedOrders(seller, 0)
	f.requireNamedOrders(seller, math.MaxInt64, firstSale)
	f.requireNamedOrders(seller, math.MaxInt64, secondSale)
}

func TestRefusedReportGrowsDuringItsSettlement(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	orderID := f.placeOrder(seller, sell, 10, 5).OrderID
	f.placeOrder(buyer, buy, 10, 1)
	refused := f.buildSettlement()
	f.placeOrder(buyer, buy, 10, 2)
	f.commitSettlement(refused, 0)
	requireEqual(t, "report", f.settleAndReadReport(seller, math.MaxInt64), &meridianv1.Notification{SettledOrders: []*meridianv1.SettledOrder{
		{Commodity: ore, OrderId: orderID, Side: sell, Price: 10, Quantity: 3, RemainingQuantity: 2},
	}})
}

func TestOmittedOrdersAreReportedWithTheirMoney(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	for range maxReportedOrderCount + 1 {
		f.fillOrder(sell, 10)
	}
	requireEqual(t, "report without money", f.settleAndReadReport(seller, 0), &meridianv1.Notification{})
	fields := f.settleAndReadReport(seller, math.MaxInt64)
	requireEqual(t, "order count", len(fields.SettledOrders), maxReportedOrderCount)
	requireEqual(t, "has_more_settled_orders", fields.HasMoreSettledOrders, true)
}

func TestReportedDeliveriesShareOneSettlement(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	// The settlement of these deliveries and their marker leaves room for minPayableOperationCount operations.
	for index := range uint64(command.MaxOperationCount - minPayableOperationCount - 1) {
		f.placeWithContainer(seller, sell, 1, hangar+index)
	}
	f.runCommand(newCancellation(seller))
	var orderIDs []uint64
	for index := range uint64(minPayableOperationCount) {
		orderIDs = append(orderIDs, f.placeWithContainer(buyer, buy, 1, hangar+index).OrderID)
	}
	f.placeOrder(buyer+seller, sell, 1, minPayableOperationCount)
	f.requireNamedOrders(buyer, math.MaxInt64)
	f.requireNamedOrders(buyer, math.MaxInt64, orderIDs...)
}

func TestReportIsBounded(t *testing.T) {
	f := newFixture(t)
	f.SetReporting(true)
	for range maxReportedOrderCount + 1 {
		f.placeOrder(seller, sell, 10, 1)
	}
	f.placeOrder(buyer, buy, 10, maxReportedOrderCount+1)
	f.restartMarket()
	settlement := f.buildSettlement()
	fields := f.readReports(settlement)
	requireEqual(t, "order count", len(fields.SettledOrders), maxReportedOrderCount)
	requireEqual(t, "has_more_settled_orders", fields.HasMoreSettledOrders, true)
	f.commitSettlement(settlement, math.MaxInt64)
	requireEqual(t, "payables", f.HasPayables(1), false)
}

func TestFillWhoseFeeTakesAllItsValueIsSettledOnce(t *testing.T) {
	for reportedCount, isReporting := range []bool{false, true} {
		f := newFixture(t)
		f.SetReporting(isReporting)
		f.setFees(&meridianv1.BookFees{SaleRatePpm: 1})
		f.placeOrder(seller, sell, 1, 2)
		f.placeOrder(buyer, buy, 1, 1)
		settlement := f.buildSettlement()
		requireEqual(t, "order count", len(f.readReports(settlement).SettledOrders), reportedCount)
		f.commitSettlement(settlement, math.MaxInt64)
		requireEqual(t, "payables", f.HasPayables(1), false)
	}
}
