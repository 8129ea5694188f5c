package acceptance

import (
	"math"
	"strconv"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const codeInvalid = meridianv1.Code_CODE_INVALID_ARGUMENT

func testNonpositiveAmounts(s *scenario) {
	player, other := s.createAccount(100), s.createAccount(100)
	itemID, orderID := s.mintItem(player, 10, 0), s.commit(s.service, s.newBid(player, 1, 10)).Order.OrderId
	newAsk := func(price, quantity int64) *meridianv1.Request {
		return client.NewPlaceOrder(player, &meridianv1.PlaceOrder{Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: quantity, ItemId: itemID})
	}
	newAmendment := func(price, quantity int64) *meridianv1.Request {
		return client.NewAmendOrder(player, &meridianv1.AmendOrder{Commodity: s.commodity, OrderId: orderID, Price: price, Quantity: quantity})
	}
	for _, amount := range []int64{-1, 0, math.MinInt64} {
		for _, request := range []*meridianv1.Request{
			newPayment(player, other, amount),
			newTransaction(player).MintMoney(other.Account, currency, amount).Request(),
			newTransaction(player).BurnMoney(other.Account, currency, amount).Request(),
			newTransaction(player).MintItem(client.Stack{Type: s.commodity, Quantity: amount}, getTopLevel(other)).Request(),
			newTransaction(player).BurnItem(player.Account, itemID, amount).Request(),
			newTransaction(player).SplitItem(player.Account, itemID, amount, getTopLevel(other)).Request(),
			s.newBid(player, amount, 1), s.newBid(player, 1, amount), s.newBid(player, amount, amount),
			newAsk(amount, 1), newAsk(2, amount), newAmendment(amount, 1), newAmendment(1, amount),
		} {
			if message := s.expectCode(s.service, request, codeInvalid).Error.Message; !strings.Contains(message, strconv.FormatInt(amount, 10)) {
				s.Errorf("message %q does not name the value %d", message, amount)
			}
		}
	}
	s.expectHoldings(player, 90, 10)
	s.expectHoldings(other, 100, 0)
}

func testSelfDealing(s *scenario) {
	player := s.createAccount(1000)
	itemID := s.mintItem(player, 5, 0)
	s.expectCode(s.service, newPayment(player, player, 10), codeInvalid)
	s.expectCode(s.service, newTransaction(player).MergeItems(player.Account, itemID, itemID).Request(), codeInvalid)
	s.commit(s.service, s.newBid(player, 10, 5))
	if order := s.commit(s.service, s.newAsk(player, 10, 5)).Order; order.FilledQuantity != 0 || order.RestingQuantity != 0 {
		s.Errorf("order %v crossed its owner's bid, expected it cancelled", order)
	}
	s.expectHoldings(player, 950, 10)
}

func testItemUsedTwice(s *scenario) {
	player, first, second := s.createAccount(10), s.createAccount(0), s.createAccount(0)
	account, itemID, otherID := player.Account, s.mintItem(player, 10, 0), s.mintItem(player, 1, 0)
	const codeTooFewUnits = meridianv1.Code_CODE_INSUFFICIENT_QUANTITY
	for transaction, expectedCode := range map[*client.Transaction]meridianv1.Code{
		newTransaction(player).MoveItem(account, itemID, getTopLevel(first)).MoveItem(account, itemID, getTopLevel(second)):         codeInvalid,
		newTransaction(player).MoveItem(account, itemID, getTopLevel(first)).BurnStack(account, itemID):                             codeInvalid,
		newTransaction(player).MergeItems(account, otherID, itemID).MoveItem(account, itemID, getTopLevel(first)):                   meridianv1.Code_CODE_ITEM_NOT_OWNED,
		newTransaction(player).SplitItem(account, itemID, 6, getTopLevel(first)).SplitItem(account, itemID, 6, getTopLevel(second)): codeTooFewUnits,
		newTransaction(player).BurnItem(account, itemID, 6).BurnItem(account, itemID, 6):                                            codeTooFewUnits,
	} {
		s.expectCode(s.service, transaction.Request(), expectedCode)
	}
	payments := newTransaction(player).Pay(account, first.Account, currency, 6).Pay(account, second.Account, currency, 6)
	s.expectCode(s.service, payments.Request(), meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	s.expectCommittedCount(1,
		&attempt{sender: s.service, request: newTransaction(first).SplitItem(account, itemID, 6, getTopLevel(first)).Request()},
		&attempt{sender: s.service, request: newTransaction(second).SplitItem(account, itemID, 6, getTopLevel(second)).Request()})
	s.expectHoldings(player, 10, 5)
}

func testContainerCycle(s *scenario) {
	const codeCycle = meridianv1.Code_CODE_CONTAINER_CYCLE
	player, other := s.createAccount(0), s.createAccount(0)
	getInside := func(party client.Party, containerID uint64) client.Destination {
		return client.Destination{Account: party.Account, ContainerID: containerID}
	}
	ship := s.mintItem(player, 1, 0)
	crate := s.mintItem(player, 1, s.mintItem(player, 1, ship))
	s.expectCode(s.service, newMove(player, ship, getInside(player, ship)), codeInvalid, codeCycle)
	s.expectCode(s.service, newMove(player, ship, getInside(player, crate)), codeCycle)
	throughMint := newTransaction(other).MintItem(client.Stack{Type: s.commodity, Quantity: 1}, getInside(player, crate))
	s.expectCode(s.service, throughMint.MoveItem(player.Account, ship, client.Destination{ContainerOperation: 1}).Request(), codeCycle)
	for range raceRoundCount {
		for _, secondOwner := range []client.Party{player, other} {
			first, second := s.mintItem(player, 1, 0), s.mintItem(secondOwner, 1, 0)
			both := newTransaction(other).MoveItem(player.Account, first, getInside(secondOwner, second)).MoveItem(secondOwner.Account, second, getInside(player, first))
			s.expectCode(s.service, both.Request(), codeCycle, meridianv1.Code_CODE_ITEM_NOT_OWNED, codeInvalid)
			s.expectCommittedCount(1,
				&attempt{sender: s.service, request: newMove(player, first, getInside(secondOwner, second))},
				&attempt{sender: s.service, request: newTransaction(other).MoveItem(secondOwner.Account, second, getInside(player, first)).Request()})
		}
	}
}

func testContainerWithContents(s *scenario) {
	const codeNotEmpty = meridianv1.Code_CODE_CONTAINER_NOT_EMPTY
	player, buyer, thirdParty := s.createAccount(0), s.createAccount(0), s.createAccount(0)
	ship := s.mintItem(player, 1, 0)
	cargo := s.mintItem(player, 5, ship)
	s.expectCode(s.service, newTransaction(buyer).BurnStack(player.Account, ship).Request(), codeNotEmpty)
	s.expectCode(s.service, newTransaction(buyer).BurnItem(player.Account, ship, 1).Request(), codeNotEmpty)
	s.expectCode(s.service, newTransaction(buyer).MergeItems(player.Account, s.mintItem(player, 1, 0), ship).Request(), codeNotEmpty)
	sale := &meridianv1.PlaceOrder{Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 1, ItemId: ship}
	s.expectCode(s.service, client.NewPlaceOrder(player, sale), codeNotEmpty)

	session := s.openSession()
	lease, err := session.Checkout(s.Context(), player.Account, &meridianv1.Checkout{ItemIds: []uint64{cargo}})
	s.requireNoError(err)
	s.expectCode(s.service, newMove(player, ship, getTopLevel(buyer)), meridianv1.Code_CODE_ITEM_CHECKED_OUT)
	s.commit(session, client.NewRelease(client.NewParty(lease)))
	s.commit(s.service, newMove(player, ship, getTopLevel(buyer)))
	s.expectHoldings(buyer, 0, 6)

	// The cargo either leaves first or travels with the ship.
	var cargoUnits int64
	for range raceRoundCount {
		ship = s.mintItem(player, 1, 0)
		unload := &attempt{sender: s.service, request: newTransaction(thirdParty).MoveItem(player.Account, s.mintItem(player, 5, ship), getTopLevel(thirdParty)).Request()}
		s.startAttempts(0, unload, &attempt{sender: s.service, request: newTransaction(buyer).MoveItem(player.Account, ship, getTopLevel(buyer)).Request()})()
		if unload.getCode() == codeOK {
			cargoUnits += 5
		}
	}
	s.expectHoldings(thirdParty, 0, cargoUnits)
	s.expectHoldings(buyer, 0, 6*(raceRoundCount+1)-cargoUnits)
}

func testStackSplitBeforeTrade(s *scenario) {
	buyer, seller := s.createAccount(500), s.createAccount(0)
	itemID := s.mintItem(seller, 100, 0)
	seen := s.listItems(seller)[0]
	s.commit(s.service, newTransaction(seller).SplitItem(seller.Account, itemID, 99, client.Destination{}).Request())
	for _, item := range []*meridianv1.Item{seen, {Id: itemID, Quantity: seen.Quantity}, {Id: itemID, Version: seen.Version}} {
		trade := client.NewTrade(client.Offer{Party: buyer, Currency: currency, Amount: 500}, client.Offer{Party: seller, Items: []*meridianv1.Item{item}})
		s.expectCode(s.service, trade.Request(), meridianv1.Code_CODE_PRECONDITION_FAILED)
	}
	s.expectHoldings(buyer, 500, 0)
}

func testCraftRacesWithTransfer(s *scenario) {
	player, other := s.createAccount(0), s.createAccount(0)
	for range raceRoundCount {
		itemID := s.mintItem(player, 3, 0)
		craft := client.Craft{Inputs: []client.Ingredient{{ItemID: itemID, Quantity: 3}}, Outputs: []client.Stack{{Type: s.commodity, Quantity: 1}}}
		s.expectCommittedCount(1,
			&attempt{sender: s.service, request: client.NewCraft(player, craft).Request()},
			&attempt{sender: s.service, request: newMove(player, itemID, getTopLevel(other))})
	}
}

func testDebitsRaceOnOneBalance(s *scenario) {
	payer := s.createAccount(50)
	payees := []client.Party{s.createAccount(0), s.createAccount(0), s.createAccount(0)}
	var debits []*attempt
	for index := range 100 {
		payee := payees[index%len(payees)]
		actor := []client.Party{payer, payee}[index%2]
		debits = append(debits, &attempt{sender: s.service, request: newTransaction(actor).Pay(payer.Account, payee.Account, currency, 1).Request()})
	}
	s.expectCommittedCount(50, debits...)
	s.expectHoldings(payer, 0, 0)
}

func testClaimsRace(s *scenario) {
	const key = 7
	location, first, second := s.createAccount(0), s.createAccount(0), s.createAccount(0)
	newClaim := func(claimant client.Party, previousHolder uint64) *attempt {
		return &attempt{sender: s.service, request: client.NewClaim(claimant, location, key, previousHolder).Request()}
	}
	firstClaim := newClaim(first, 0)
	s.expectCommittedCount(1, firstClaim, newClaim(second, 0))
	holder, other := first, second
	if firstClaim.getCode() != codeOK {
		holder, other = second, first
	}
	s.expectCode(s.service, newClaim(other, other.Account).request, meridianv1.Code_CODE_PRECONDITION_FAILED)
	s.commit(s.service, newClaim(other, holder.Account).request)
}

func testAttributesChangeBeforeTrade(s *scenario) {
	seller, buyer := s.createAccount(0), s.createAccount(10)
	itemID := s.mintItem(seller, 1, 0)
	trade := client.NewTrade(client.Offer{Party: seller, Items: s.listItems(seller)}, client.Offer{Party: buyer, Currency: currency, Amount: 10})
	s.commit(s.service, newTransaction(seller).SetAttributes(seller.Account, itemID, []byte("damaged")).Request())
	s.expectCode(s.service, trade.Request(), meridianv1.Code_CODE_PRECONDITION_FAILED)
	s.expectHoldings(buyer, 10, 0)
	if attributes := s.listItems(seller)[0].Attributes; string(attributes) != "damaged" {
		s.Errorf("attributes %q, expected %q", attributes, "damaged")
	}
}
