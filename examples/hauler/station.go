package main

import (
	"context"
	"time"

	"github.com/dovetailforge/meridian/api/hangar"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// deliveryTimeout is far above the 50 ms that a settlement normally takes.
const deliveryTimeout = 30 * time.Second

// station is the instance of one location, which has a market.
type station struct {
	ledger   *client.Client
	session  *client.Session
	market   uint32
	location uint64
	// changes gets an element when someone else may have changed the account of a player here.
	changes chan struct{}
}

func openStation(ctx context.Context, ledger *client.Client, market uint32, location uint64) (_ *station, err error) {
	s := &station{ledger: ledger, market: market, location: location, changes: make(chan struct{}, 1)}
	s.session, err = ledger.OpenSession(ctx, client.SessionOptions{
		Location: location, OnNotification: func(*meridianv1.Notification) { s.reportChange() }, OnGap: func(client.Gap) { s.reportChange() },
	})
	return s, err
}

func (s *station) reportChange() {
	select {
	case s.changes <- struct{}{}:
	default:
	}
}

// admitPlayer takes the player over from the lease of previous, if that has one. It returns the player's hangar at
// this station, which it creates at the first visit.
func (s *station) admitPlayer(ctx context.Context, previous client.Party) (player client.Party, hangarID uint64, err error) {
	lease, err := s.session.Checkout(ctx, previous.Account, &meridianv1.Checkout{AllItems: true, ReplaceEpoch: previous.Epoch})
	if err != nil {
		return player, 0, err
	}
	player = client.NewParty(lease)
	for page, err := range s.ledger.ListItems(ctx, player.Account, client.ItemFilter{Type: hangarType}) {
		if err != nil {
			return player, 0, err
		}
		for _, item := range page.Items {
			if hangar.ParseLocation(item.Attributes) == s.location {
				return player, item.Id, nil
			}
		}
	}
	hangarID, err = s.createItem(ctx, client.NewTransaction(player, "hangar").MintItem(client.NewHangar(hangarType, s.location, nil), client.Destination{Account: player.Account}))
	return player, hangarID, err
}

// createItem commits transaction, which creates one item, and returns the item's ID.
func (s *station) createItem(ctx context.Context, transaction *client.Transaction) (uint64, error) {
	response, err := s.session.Call(ctx, transaction.Request())
	if err != nil {
		return 0, err
	}
	return response.Action.CreatedItemIds[0], nil
}

// offerOre has a miner refine ore into the hangar, and list it. What does not sell would return to that hangar.
func (s *station) offerOre(ctx context.Context, account uint64, price int64) error {
	miner, hangarID, err := s.admitPlayer(ctx, client.Party{Account: account})
	if err != nil {
		return err
	}
	refining := client.NewTransaction(miner, "refine").MintItem(client.Stack{Type: oreType, Quantity: oreQuantity}, client.Destination{Account: account, ContainerID: hangarID})
	oreID, err := s.createItem(ctx, refining)
	if err != nil {
		return err
	}
	_, err = s.session.Call(ctx, client.NewPlaceOrder(miner, &meridianv1.PlaceOrder{
		Market: s.market, Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: oreQuantity, ItemId: oreID, DeliveryContainerId: hangarID,
	}))
	return err
}

func (s *station) newBid(hangarID uint64, price int64) *meridianv1.PlaceOrder {
	return &meridianv1.PlaceOrder{Market: s.market, Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: oreQuantity, DeliveryContainerId: hangarID}
}

// bidForOre gives a player the money for a bid, which then rests.
func (s *station) bidForOre(ctx context.Context, account uint64, price int64) error {
	buyer, hangarID, err := s.admitPlayer(ctx, client.Party{Account: account})
	if err != nil {
		return err
	}
	if _, err = s.session.Call(ctx, client.NewTransaction(buyer, "starter_kit").MintMoney(account, currency, price*oreQuantity).Request()); err != nil {
		return err
	}
	_, err = s.session.Call(ctx, client.NewPlaceOrder(buyer, s.newBid(hangarID, price)))
	return err
}

// buyOre returns the stack that arrives in the hangar, which this instance has checked out.
func (s *station) buyOre(ctx context.Context, buyer client.Party, hangarID uint64, price int64) (oreID uint64, err error) {
	bid := s.newBid(hangarID, price)
	bid.FillOrKill = true
	if _, err = s.session.Call(ctx, client.NewPlaceOrder(buyer, bid)); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	for {
		select {
		case <-s.changes:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		view, err := s.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: buyer.Account, ItemLimit: 1, ContainerId: &hangarID, ItemType: oreType})
		if err != nil {
			return 0, err
		} else if len(view.Items) > 0 {
			return view.Items[0].Id, nil
		}
	}
}

// sellOre sells the whole stack at once, so it needs no hangar for a remainder.
func (s *station) sellOre(ctx context.Context, seller client.Party, market uint32, oreID uint64, price int64) (*meridianv1.OrderResult, error) {
	response, err := s.session.Call(ctx, client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{
		Market: market, Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: oreQuantity, ItemId: oreID, FillOrKill: true,
	}))
	return response.GetAction().GetOrder(), err
}
