package acceptance

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func (s *scenario) readItem(owner client.Party, itemID uint64) *meridianv1.Item {
	view, err := s.service.ReadAccount(s.Context(), &meridianv1.AccountQuery{Account: owner.Account, ItemIds: []uint64{itemID}})
	s.requireNoError(err)
	return view.Items[0]
}

func newPurchase(buyer, seller client.Party, seen *meridianv1.Item) *meridianv1.Request {
	return client.NewTrade(client.Offer{Party: buyer, Currency: currency, Amount: 1}, client.Offer{Party: seller, Items: []*meridianv1.Item{seen}}).Request()
}

func testContentsChangeBeforeTrade(s *scenario) {
	seller, buyer, other := s.createAccount(0), s.createAccount(100), s.createAccount(0)
	owner, stack := seller.Account, client.Stack{Type: s.commodity, Quantity: 1}
	var box, crate, ore uint64
	getCrate := func() client.Destination { return client.Destination{Account: owner, ContainerID: crate} }
	for name, makeChange := range map[string]func() *meridianv1.Request{
		"move to the top level":   func() *meridianv1.Request { return newMove(seller, ore, getTopLevel(seller)) },
		"move to another account": func() *meridianv1.Request { return newMove(seller, ore, getTopLevel(other)) },
		"move inside the box": func() *meridianv1.Request {
			return newMove(seller, ore, client.Destination{Account: owner, ContainerID: box})
		},
		"arrival": func() *meridianv1.Request { return newMove(other, s.mintItem(other, 1, 0), getCrate()) },
		"mint":    func() *meridianv1.Request { return newTransaction(seller).MintItem(stack, getCrate()).Request() },
		"burn":    func() *meridianv1.Request { return newTransaction(seller).BurnItem(owner, ore, 999).Request() },
		"split": func() *meridianv1.Request {
			return newTransaction(seller).SplitItem(owner, ore, 999, getTopLevel(other)).Request()
		},
		"merge": func() *meridianv1.Request {
			return newTransaction(seller).MergeItems(owner, s.mintItem(seller, 1, 0), ore).Request()
		},
		"attributes": func() *meridianv1.Request {
			return newTransaction(seller).SetAttributes(owner, ore, []byte("x")).Request()
		},
		"sell order": func() *meridianv1.Request {
			return client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 5, Quantity: 999, ItemId: ore})
		},
	} {
		s.Log(name)
		box = s.mintItem(seller, 1, 0)
		crate = s.mintItem(seller, 1, box)
		ore = s.mintItem(seller, 1000, crate)
		items := s.listItems(seller)
		seen := items[slices.IndexFunc(items, func(item *meridianv1.Item) bool { return item.Id == box })]
		s.commit(s.service, makeChange())
		s.expectCode(s.service, newPurchase(buyer, seller, seen), meridianv1.Code_CODE_PRECONDITION_FAILED)

		// The box's version is unchanged, and a change outside the box is no obstacle.
		s.commit(s.service, newTransaction(seller).RequireItem(owner, seen).Request())
		seen = s.readItem(seller, box)
		s.mintItem(seller, 1, 0)
		s.commit(s.service, newPurchase(buyer, seller, seen))
	}
}

func testContentsChangeRacesWithTrade(s *scenario) {
	seller, buyer, other := s.createAccount(0), s.createAccount(100), s.createAccount(0)
	for range raceRoundCount {
		box := s.mintItem(seller, 1, 0)
		ore := s.mintItem(seller, 1000, s.mintItem(seller, 1, box))
		s.expectCommittedCount(1,
			&attempt{sender: s.service, request: newTransaction(other).MoveItem(seller.Account, ore, getTopLevel(other)).Request()},
			&attempt{sender: s.service, request: newPurchase(buyer, seller, s.readItem(seller, box))})
	}
}

func testCargoEntersCheckedOutShip(s *scenario) {
	player, support := s.createAccount(0), s.createAccount(0)
	ship, crate := s.mintItem(player, 1, 0), s.mintItem(player, 1, 0)
	module, ore := s.mintItem(player, 1, ship), s.mintItem(player, 10, crate)
	session := s.openSession()
	lease, err := session.Checkout(s.Context(), player.Account, &meridianv1.Checkout{ItemIds: []uint64{ship}})
	s.requireNoError(err)
	pilot := client.NewParty(lease)
	s.commit(session, newMove(pilot, crate, client.Destination{Account: player.Account, ContainerID: ship}))
	s.commit(session, client.NewAction(pilot, &meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{ItemIds: []uint64{module}}}}))
	for _, itemID := range []uint64{crate, ore, module} {
		s.expectCode(s.service, newMove(player, itemID, getTopLevel(support)), meridianv1.Code_CODE_ITEM_CHECKED_OUT)
		if item := s.readItem(player, itemID); !item.CheckedOut {
			s.Errorf("item {%v} in a checked-out ship is not checked out", item)
		}
	}
	kill := client.Kill{HullID: ship, DroppedItemIDs: []uint64{crate}, DestroyedItemIDs: []uint64{module}, Location: support.Account, WreckType: s.commodity}
	s.commit(session, client.NewKill(pilot, kill).Request())
	s.expectHoldings(support, 0, 12)
}
