package market

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const hangar, station = 70, 71

func (f *fixture) placeWithContainer(actor uint64, side meridianv1.Side, quantity int64, container uint64) command.BookOutcome {
	return f.runCommand(withOptions(newPlacement(actor, side, 1, quantity), command.OrderOptions{Container: container}))
}

func newDelivery(account, container, goods uint64) command.Operation {
	operation := newSettle(account, 0, goods)
	operation.Container = container
	return operation
}

func TestOrderKeepsItsDetailsAcrossAmendmentsAndRestarts(t *testing.T) {
	f := newFixture(t)
	placement := withOptions(newPlacement(seller, sell, 10, 5), command.OrderOptions{Container: hangar})
	placement.Metadata = []byte("station 4")
	orderID := f.runCommand(placement).OrderID
	clear(placement.Metadata)
	f.restartMarket()
	requireEqual(t, "outcome", f.runCommand(newAmendment(seller, orderID, 11, 3, 0)), command.BookOutcome{OrderID: orderID, RestingQuantity: 3, HasPayable: true})
	f.restartMarket()
	view := f.readBook(seller)
	requireEqual(t, "order", view.Orders[0], &meridianv1.Order{
		Id: orderID, Side: sell, Price: 11, RemainingQuantity: 3, Metadata: []byte("station 4"), DeliveryContainerId: hangar,
	})
	requireEqual(t, "payable quantity", view.PayableQuantity, 2)
	f.placeOrder(buyer, buy, 11, 3)
	requireEqual(t, "metadata of the fill", string(f.effects.Effects()[0].Attributes), "station 4")
	requireEqual(t, "details count", len(f.findBook(ore).details), 0)
}

func TestSettlementHasOneStackForEachContainer(t *testing.T) {
	f := newFixture(t)
	f.placeWithContainer(seller, sell, 5, station)
	f.placeWithContainer(seller, sell, math.MaxInt64, hangar)
	f.placeWithContainer(seller, sell, 2, hangar)
	f.placeWithContainer(seller, sell, 7, 0)
	requireEqual(t, "delivered quantity", f.runCommand(newCancellation(seller)).QuantityDelivered, 7)
	for _, expected := range [][]command.Operation{
		{newDelivery(seller, hangar, math.MaxInt64), newDelivery(seller, station, 5)},
		{newDelivery(seller, hangar, 2), newMarkerRemoval(seller, 1)},
	} {
		f.restartMarket()
		settlement := f.buildSettlement()
		requireEqual(t, "operations", settlement.Operations, expected)
		requireEqual(t, "legs", settlement.Legs, []command.Leg{{Account: seller}})
		f.commitSettlement(settlement, math.MaxInt64)
	}
	requireEqual(t, "HasPayables", f.HasPayables(1), false)
}

func TestDeliveriesSpanSettlements(t *testing.T) {
	f := newFixture(t)
	for index := range uint64(2 * command.MaxOperationCount) {
		f.placeWithContainer(seller, sell, 1, hangar+index)
	}
	f.runCommand(newCancellation(seller))
	for _, expectedCount := range []int{command.MaxOperationCount, command.MaxOperationCount, 1} {
		settlement := f.buildSettlement()
		requireEqual(t, "operation count", len(settlement.Operations), expectedCount)
		f.commitSettlement(settlement, math.MaxInt64)
	}
	requireEqual(t, "HasPayables", f.HasPayables(1), false)
}
