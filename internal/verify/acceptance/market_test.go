package acceptance

import (
	"fmt"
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

func testFillOrKill(s *scenario) {
	seller, buyer := s.createAccount(0), s.createAccount(100)
	newFillOrKill := func(quantity int64) *meridianv1.Request {
		request := s.newBid(buyer, 10, quantity)
		request.GetAction().GetPlaceOrder().FillOrKill = true
		return request
	}
	s.commit(s.service, s.newAsk(seller, 10, 5))
	s.expectCode(s.service, newFillOrKill(6), meridianv1.Code_CODE_ORDER_NOT_FILLED)
	s.expectHoldings(buyer, 100, 0)
	s.commit(s.service, newFillOrKill(5))
	s.expectHoldings(buyer, 50, 5)
	s.waitForHoldings(seller, 50, 0)
}

func testBookFees(s *scenario) {
	seller, buyer, treasury := s.createAccount(25), s.createAccount(990), s.createAccount(0)
	fees := &meridianv1.BookFees{SaleRatePpm: 10_000, BrokerRatePpm: 20_000, Recipient: treasury.Account}
	s.commit(s.dialLedger("operator", client.Options{}), client.NewSetBookFees(treasury.Account, &meridianv1.SetBookFees{Commodity: s.commodity, Fees: fees}))
	itemID := s.mintItem(seller, 10, 0)
	newAsk := func(maxBrokerFee int64) *meridianv1.Request {
		return client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{
			Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 99, Quantity: 10, ItemId: itemID, MaxBrokerFee: maxBrokerFee,
		})
	}
	s.expectCode(s.service, newAsk(19), meridianv1.Code_CODE_INSUFFICIENT_FUNDS) // The fee is 20.
	s.expectCode(s.service, newAsk(26), meridianv1.Code_CODE_INSUFFICIENT_FUNDS) // The wallet holds 25.
	s.commit(s.service, newAsk(25))
	s.expectHoldings(seller, 5, 0)
	for range 10 {
		s.commit(s.service, s.newBid(buyer, 99, 1))
	}
	s.waitForHoldings(seller, 5+980, 0)
	s.waitForHoldings(treasury, 20+10, 0)
}

func testDeliveryContainer(s *scenario) {
	seller, buyer := s.createAccount(0), s.createAccount(100)
	hangar, station := s.mintItem(seller, 1, 0), s.mintItem(buyer, 1, 0)
	innermost := station
	for range 7 {
		innermost = s.mintItem(buyer, 1, innermost)
	}
	waitForStack := func(owner client.Party, quantity int64, containerID uint64) {
		s.waitUntil(func() error {
			items := s.listItems(owner)
			for _, item := range items {
				if item.Quantity == quantity && item.ContainerId == containerID {
					return nil
				}
			}
			return fmt.Errorf("items %v, expected %d units in container %d", items, quantity, containerID)
		})
	}
	newBid := func(quantity int64, containerID uint64) *meridianv1.Request {
		request := s.newBid(buyer, 1, quantity)
		request.GetAction().GetPlaceOrder().DeliveryContainerId = containerID
		return request
	}
	ask := &meridianv1.PlaceOrder{
		Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 20, ItemId: s.mintItem(seller, 20, hangar),
		DeliveryContainerId: hangar, Metadata: make([]byte, 65),
	}
	s.expectCode(s.service, client.NewPlaceOrder(seller, ask), meridianv1.Code_CODE_LIMIT_EXCEEDED)
	ask.Metadata = []byte("station 4")
	orderID := s.commit(s.service, client.NewPlaceOrder(seller, ask)).Order.OrderId
	if order := s.readBook(seller).Orders[0]; string(order.Metadata) != "station 4" || order.DeliveryContainerId != hangar {
		s.Errorf("order %v, expected the metadata and the container %d of its placement", order, hangar)
	}
	s.expectCode(s.service, newBid(2, hangar), meridianv1.Code_CODE_ITEM_NOT_OWNED)
	s.commit(s.service, newBid(2, station))
	waitForStack(buyer, 2, station)
	s.commit(s.service, newBid(3, innermost))
	waitForStack(buyer, 3, 0)
	s.checkOut(s.openSession(), buyer)
	s.commit(s.service, newBid(4, station))
	waitForStack(buyer, 4, 0)
	s.commit(s.service, client.NewCancelOrders(seller, s.commodity, orderID))
	waitForStack(seller, 11, hangar)
}
