package main

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	listedQuantity = 20
	listedPrice    = 10
)

// startMarketSale has the miner list ore, which the buyer then buys. The miner learns of that from a notification.
func (g *instance) startMarketSale(ctx context.Context) {
	g.submitAction(client.NewLoot(g.miner, client.Stack{Type: oreType, Quantity: listedQuantity}).Request(), func(loot *meridianv1.ActionResult) {
		listing := &meridianv1.PlaceOrder{
			Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, Price: listedPrice, Quantity: listedQuantity,
			ItemId: loot.CreatedItemIds[0], Metadata: []byte("station 4"),
		}
		g.submitAction(client.NewPlaceOrder(g.miner, listing), func(listed *meridianv1.ActionResult) {
			purchase := &meridianv1.PlaceOrder{Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Price: listedPrice, Quantity: listedQuantity, ImmediateOrCancel: true}
			g.submitAction(client.NewPlaceOrder(g.buyer, purchase), func(result *meridianv1.ActionResult) {
				fmt.Fprintf(g.output, "bought %d units for %d\n", result.Order.FilledQuantity, result.Order.FilledValue)
				g.awaitSale(ctx, listed.Order)
			})
		})
	})
}

// awaitSale keeps the example running if a notification of the order is due. The book may have the orders of others, so the
// listing may have sold at once, or the buyer may have bought elsewhere.
func (g *instance) awaitSale(ctx context.Context, listed *meridianv1.OrderResult) {
	g.startTask(ctx, func(ctx context.Context) (string, error) {
		response, err := g.ledger.Call(ctx, client.NewRead(&meridianv1.BookQuery{Commodity: oreType, Account: minerAccount, OrderIds: []uint64{listed.OrderId}}))
		var openQuantity int64
		for _, order := range response.GetRead().GetBook().GetOrders() {
			openQuantity += order.RemainingQuantity
		}
		g.callbacks.Post(func() { g.isSaleDue = openQuantity < listed.RestingQuantity })
		return fmt.Sprintf("order %d has %d of %d units left", listed.OrderId, openQuantity, listedQuantity), err
	})
}

// showNotification tells a player what someone else did to the account.
func (g *instance) showNotification(notification *meridianv1.Notification) {
	for _, effect := range notification.Effects {
		if message := describeEffect(effect); message != "" {
			fmt.Fprintln(g.output, "notification:", message)
		}
		g.hasSeenSale = g.hasSeenSale || effect.Type == meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED
	}
}

// showEarlierSales shows the latest fills of a player who logs in. A real game sets MinTimestamp to the time of the last logout.
func (g *instance) showEarlierSales(ctx context.Context, account uint64) error {
	query := &meridianv1.ListHistory{Account: account, Kind: ".settlement", Limit: 1}
	response, err := g.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}})
	for _, record := range response.GetHistory().GetRecords() {
		for _, effect := range record.Effects {
			if message := describeEffect(effect); message != "" {
				fmt.Fprintln(g.output, "before this login:", message)
			}
		}
	}
	return err
}

// describeEffect serves notifications and the history, which have the same effects. It returns "" for one that the game does not show.
func describeEffect(effect *meridianv1.Effect) string {
	switch effect.Type {
	case meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED:
		return fmt.Sprintf("order %d at %q traded %d units at %d, with a fee of %d", effect.OrderId, effect.Attributes, effect.Quantity, effect.Price, effect.Amount)
	case meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED:
		return fmt.Sprintf("order %d has expired with %d units", effect.OrderId, effect.Quantity)
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
		return fmt.Sprintf("account %d received %d of currency %d", effect.Account, effect.Amount, effect.Currency)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
		return fmt.Sprintf("account %d received item %d", effect.Account, effect.ItemId)
	default:
		return ""
	}
}

// reloadPlayers reads the accounts whose notifications may be missing. The status reveals a missed takeover or revocation.
func (g *instance) reloadPlayers(ctx context.Context, gap client.Gap) {
	for _, player := range []client.Party{g.miner, g.buyer} {
		if player.Account == 0 || !gap.Contains(player.Account) {
			continue
		}
		g.hasSeenSale = g.hasSeenSale || player.Account == minerAccount
		g.startTask(ctx, func(ctx context.Context) (string, error) {
			view, err := g.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: player.Account, Wallets: true, Status: true})
			if err == nil && (view.Status.GetEpoch() != player.Epoch || view.Status.GetSession() == nil) {
				err = fmt.Errorf("lost the lease of account %d", player.Account)
			}
			return fmt.Sprintf("read account %d again: %v", player.Account, view.GetWallets()), err
		})
	}
}
