package main

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	kindGift       = "gift"
	kindSettlement = ".settlement"
	kindCheckout   = ".checkout"
)

// awaitedNotification keeps this example's game loop running. A real one waits for nothing.
type awaitedNotification struct {
	account uint64
	kind    string
}

func (g *instance) awaitNotification(account uint64, kind string) {
	g.awaited[awaitedNotification{account, kind}] = true
}

// showNotification tells a player what someone else did to the account.
func (g *instance) showNotification(n *meridianv1.Notification) {
	delete(g.awaited, awaitedNotification{n.Account, n.Kind})
	for _, order := range n.SettledOrders {
		if order.Expired {
			fmt.Fprintf(g.output, "order %d has expired with %d units\n", order.OrderId, order.Quantity)
		} else {
			fmt.Fprintf(g.output, "order %d at %s traded %d units at %d, with a fee of %d\n", order.OrderId, order.Metadata, order.Quantity, order.Price, order.Fee)
		}
	}
	for _, effect := range n.Effects {
		switch effect.Type {
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET:
			fmt.Fprintf(g.output, "account %d received %d of currency %d from a %s\n", n.Account, effect.Amount, effect.Currency, n.Kind)
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET:
			fmt.Fprintf(g.output, "account %d received %d units in container %d\n", n.Account, effect.Quantity, effect.ContainerId)
		}
	}
}

// disconnectPlayer follows a takeover or a revocation. The instance must stop using the account's items.
func (g *instance) disconnectPlayer(account uint64) {
	fmt.Fprintf(g.output, "disconnected account %d, whose lease has ended\n", account)
}

// reloadPlayers reads the accounts whose notifications may be missing.
func (g *instance) reloadPlayers(ctx context.Context, gap client.Gap) {
	for _, player := range []client.Party{g.miner, g.buyer} {
		if !gap.Contains(player.Account) {
			continue
		}
		for _, kind := range []string{kindGift, kindSettlement, kindCheckout} {
			delete(g.awaited, awaitedNotification{player.Account, kind})
		}
		g.startTask(ctx, func(ctx context.Context) (string, error) {
			view, err := g.ledger.ReadAccount(ctx, &meridianv1.AccountQuery{Account: player.Account, Wallets: true, Status: true})
			if err == nil && view.Status.GetEpoch() != player.Epoch {
				g.callbacks.Post(func() { g.disconnectPlayer(player.Account) })
			}
			return fmt.Sprintf("read account %d again: %v", player.Account, view.GetWallets()), err
		})
	}
}
