package acceptance

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func testOrderValueOverflow(s *scenario) {
	const largest = math.MaxInt64
	buyer, seller := s.createAccount(largest), s.createAccount(0)
	s.expectCode(s.service, s.newBid(buyer, 1<<32, 1<<32), codeInvalid, meridianv1.Code_CODE_LIMIT_EXCEEDED)
	s.expectHoldings(buyer, largest, 0)

	// The value fits in 64 bits, and its product with any fee rate above 1 does not.
	s.commit(s.service, s.newBid(buyer, largest, 1))
	if order := s.commit(s.service, s.newAsk(seller, largest, 1)).Order; order.FilledValue != largest || order.Fee != largest/100 {
		s.Errorf("order %v, expected value %d and fee %d", order, int64(largest), int64(largest/100))
	}
	s.waitForHoldings(seller, largest-largest/100, 0)
	s.waitForHoldings(buyer, 0, 1)
}

func testFillOverflowsWallet(s *scenario) {
	const fullBalance = math.MaxInt64 - 10
	seller, buyer, otherSeller := s.createAccount(fullBalance), s.createAccount(3000), s.createAccount(0)
	s.commit(s.service, s.newAsk(seller, 1000, 1))
	s.commit(s.service, s.newBid(buyer, 1000, 2))
	s.commit(s.service, s.newAsk(seller, 1000, 1)) // The seller was the maker, and is now the taker.
	s.waitForHoldings(seller, math.MaxInt64, 0)
	if payable := s.readBook(seller).PayableMoney; payable < 1970 {
		s.Fatalf("payable %d, expected at least the 1970 that do not fit", payable)
	}
	s.commit(s.service, s.newAsk(otherSeller, 1000, 1))
	s.commit(s.service, s.newBid(buyer, 1000, 1))
	s.waitForHoldings(otherSeller, 990, 0)

	s.commit(s.service, newTransaction(seller).BurnMoney(seller.Account, currency, fullBalance).Request())
	s.waitForHoldings(seller, 1980, 0)
	s.waitForHoldings(buyer, 0, 3)
}

func testCancelRacesWithFill(s *scenario) {
	seller, buyer := s.createAccount(0), s.createAccount(1000)
	var soldUnits int64
	for range raceRoundCount {
		orderID := s.commit(s.service, s.newAsk(seller, 1, 10)).Order.OrderId
		purchase := &attempt{sender: s.service, request: s.newBid(buyer, 1, 6)}
		purchase.request.GetAction().GetPlaceOrder().ImmediateOrCancel = true
		cancellation := &attempt{sender: s.service, request: client.NewCancelOrders(seller, s.commodity, orderID)}
		s.expectCommittedCount(2, purchase, cancellation)
		filled, returned := purchase.response.Action.Order.FilledQuantity, cancellation.response.Action.Order.QuantityDelivered
		if filled != 0 && filled != 6 || filled+returned != 10 {
			s.Fatalf("%d filled and %d returned, expected 6 and 4, or 0 and 10", filled, returned)
		}
		soldUnits += filled
	}
	s.waitForHoldings(seller, soldUnits, 10*raceRoundCount-soldUnits)
	s.expectHoldings(buyer, 1000-soldUnits, soldUnits)
}

func testExecutionAtRestingPrice(s *scenario) {
	seller, buyer := s.createAccount(0), s.createAccount(100)
	s.commit(s.service, s.newBid(buyer, 10, 5))
	s.commit(s.service, s.newAsk(seller, 8, 5))
	s.expectHoldings(seller, 50, 0)
	s.waitForHoldings(buyer, 50, 5)

	s.commit(s.service, s.newAsk(seller, 8, 5))
	s.commit(s.service, s.newBid(buyer, 10, 5))
	s.expectHoldings(buyer, 10, 10)
	s.waitForHoldings(seller, 90, 0)
}
