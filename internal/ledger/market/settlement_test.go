package market

import (
	"math"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func newSettle(account uint64, money int64, goods uint64) command.Operation {
	return command.Operation{Type: command.OperationSettle, Account: account, Asset: ore, Amount: money, Key: goods}
}

func newNotice(account, orderID uint64) command.Operation {
	return command.Operation{Type: command.OperationCloseOrder, Account: account, Asset: ore, Key: orderID}
}

func newMarkerRemoval(account uint64, count int64) command.Operation {
	return command.Operation{Type: command.OperationCloseOrder, Account: account, Asset: ore, Amount: count}
}

func TestSettlementSubtractsOnlyItsOwnAmounts(t *testing.T) {
	f := newFixture(t)
	orderID := f.placeOrder(seller, sell, 100, 10).OrderID
	f.placeOrder(buyer, buy, 100, 6)
	inFlight := f.buildSettlement()
	requireEqual(t, "legs", inFlight.Legs, []command.Leg{{Account: seller, Deposit: true}})
	requireEqual(t, "first settlement", inFlight.Operations, []command.Operation{
		addReports(newSettle(seller, 594, 0), command.OrderReport{OrderID: orderID, Side: sell, Price: 100, Quantity: 6, Fee: 6, RemainingQuantity: 4}),
	})
	f.placeOrder(buyer, buy, 100, 4)
	f.restartMarket()
	f.commitSettlement(inFlight, math.MaxInt64)
	requireEqual(t, "second settlement", f.buildSettlement().Operations, []command.Operation{
		addReports(newSettle(seller, 396, 0), command.OrderReport{OrderID: orderID, Side: sell, Price: 100, Quantity: 4, Fee: 4}), newNotice(seller, orderID),
	})
}

func TestSettlementInFlightKeepsALaterMarker(t *testing.T) {
	f := newFixture(t)
	f.creditLimit = 0
	f.placeOrder(buyer, buy, 10, 1)
	f.runCommand(newCancellation(buyer))
	inFlight := f.buildSettlement()
	f.placeOrder(buyer, buy, 20, 1)
	f.runCommand(newCancellation(buyer))
	f.commitSettlement(inFlight, math.MaxInt64)
	requireEqual(t, "operations", f.buildSettlement().Operations, []command.Operation{newSettle(buyer, 20, 0), newMarkerRemoval(buyer, 1)})
}

func TestRefusedProceedsStayClaimableAndBlockNobody(t *testing.T) {
	f := newFixture(t)
	f.placeOrder(seller, sell, 1000, 1)
	f.placeOrder(buyer, buy, 1000, 1)
	f.commitSettlement(f.buildSettlement(), 90)
	f.restartMarket()
	requireEqual(t, "payable", f.readBook(seller).PayableMoney, 900)
	requireEqual(t, "HasPayables", f.HasPayables(1), false)

	orderID := f.placeOrder(bystander, sell, 10, 1).OrderID
	f.placeOrder(buyer, buy, 10, 1)
	f.RetryPayables()
	settlement := f.buildSettlement()
	requireEqual(t, "operations", settlement.Operations, []command.Operation{
		addReports(newSettle(bystander, 10, 0), command.OrderReport{OrderID: orderID, Side: sell, Price: 10, Quantity: 1}),
		newNotice(bystander, orderID), newSettle(seller, 900, 0), newMarkerRemoval(seller, 1),
	})
	f.commitSettlement(settlement, math.MaxInt64)
	requireEqual(t, "trader count", countTraders(f.books.Get(ore)), 0)
}

func TestSettlementsRespectTheLimitsAndDeliverEverything(t *testing.T) {
	const orderCount = 3000
	for name, accountCount := range map[string]uint64{"one account": 1, "many accounts": orderCount} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for index := range uint64(orderCount) {
				f.placeOrder(100+index%accountCount, sell, 10, 1)
			}
			f.placeOrder(buyer, buy, 10, orderCount)
			money, closedIDs := int64(0), map[uint64]bool{}
			for f.HasPayables(1) {
				settlement := f.buildSettlement()
				if len(settlement.Legs) > command.MaxAccountCount || len(settlement.Operations) > command.MaxOperationCount {
					t.Fatalf("settlement has %d legs and %d operations", len(settlement.Legs), len(settlement.Operations))
				}
				for _, operation := range settlement.Operations {
					if money += operation.Amount; operation.Type == command.OperationCloseOrder {
						closedIDs[operation.Key] = true
					}
				}
				f.commitSettlement(settlement, math.MaxInt64)
			}
			requireEqual(t, "settled money", money, 10*orderCount)
			requireEqual(t, "closed order count", len(closedIDs), orderCount)
		})
	}
}
