package market

import (
	"math"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func addReports(settle command.Operation, reports ...command.OrderReport) command.Operation {
	for _, added := range reports {
		settle.Attributes = added.Append(settle.Attributes, nil)
	}
	return settle
}

// listReports returns the reports of settlement, and their metadata.
func listReports(settlement *command.Command) (reports []command.OrderReport, metadata []string) {
	for _, operation := range settlement.Operations {
		for reader := codec.NewReader(operation.Attributes); reader.Len() > 0; {
			decoded, decodedMetadata := command.ReadOrderReport(&reader)
			reports, metadata = append(reports, decoded), append(metadata, string(decodedMetadata))
		}
	}
	return reports, metadata
}

func TestSettlementReportsFillsAndExpiryAfterRestart(t *testing.T) {
	f := newFixture(t)
	placement := newPlacement(buyer, buy, 100, 10)
	placement.Order.ExpireTime, placement.Metadata = 50, []byte("station")
	orderID := f.runCommand(placement).OrderID
	f.placeOrder(seller, sell, 90, 2)
	f.takeCheckpoint()
	f.placeOrder(seller, sell, 100, 3)
	f.runCommand(newAmendment(buyer, orderID, 99, 5, 0))
	f.placeOrder(seller, sell, 99, 1)
	f.ExpireOrders(50, &f.effects)
	f.restartMarket()

	settlement := f.buildSettlement()
	reports, metadata := listReports(settlement)
	requireEqual(t, "reports", reports, []command.OrderReport{
		{OrderID: orderID, Side: buy, Price: 100, Quantity: 5, RemainingQuantity: 5},
		{OrderID: orderID, Side: buy, Price: 99, Quantity: 1, RemainingQuantity: 4},
		{OrderID: orderID, Side: buy, Price: 99, Quantity: 4, IsExpiry: true},
	})
	requireEqual(t, "metadata", metadata, []string{"station", "station", "station"})
	f.commitSettlement(settlement, math.MaxInt64)
	f.restartMarket()
	requireEqual(t, "report count", f.findBook(ore).reports.length, 0)
}

func TestEveryFillIsReportedOnceAcrossSettlements(t *testing.T) {
	f := newFixture(t)
	var expected, actual []uint64
	for _, maker := range []struct{ account, orderCount uint64 }{{bystander, 10}, {seller, 2*maxSettlementReportCount + 500}} {
		for range maker.orderCount {
			expected = append(expected, f.placeOrder(maker.account, sell, 10, 1).OrderID)
		}
	}
	f.placeOrder(buyer, buy, 10, int64(len(expected)))
	for f.HasPayables(1) {
		settlement := f.buildSettlement()
		reports, _ := listReports(settlement)
		if len(reports) > maxSettlementReportCount {
			t.Fatalf("the settlement has %d reports, limit %d", len(reports), maxSettlementReportCount)
		}
		for _, reported := range reports {
			actual = append(actual, reported.OrderID)
		}
		f.restartMarket()
		f.commitSettlement(settlement, math.MaxInt64)
	}
	requireEqual(t, "reported orders", actual, expected)
}

func TestFillUnderEntryVersion4IsNotReported(t *testing.T) {
	f := newFixture(t)
	f.SetEntryVersion(command.EntryVersion4)
	orderID := f.placeOrder(seller, sell, 100, 10).OrderID
	f.placeOrder(buyer, buy, 100, 6)
	requireEqual(t, "operations", f.buildSettlement().Operations, []command.Operation{newSettle(seller, 594, 0)})
	f.SetEntryVersion(command.EntryVersion5)
	f.placeOrder(buyer, buy, 100, 1)
	requireEqual(t, "operations", f.buildSettlement().Operations, []command.Operation{
		addReports(newSettle(seller, 693, 0), command.OrderReport{OrderID: orderID, Side: sell, Price: 100, Quantity: 1, Fee: 1, RemainingQuantity: 3}),
	})
}
