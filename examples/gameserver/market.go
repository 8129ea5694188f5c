package main

import (
	"context"
	"fmt"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	unitPrice = 3
	// maxBrokerFee is what the miner has agreed to pay for listing the ore. The operator sets the rate.
	maxBrokerFee = 10
)

// startTrading has the miner list ore, which the buyer buys into a hangar. Each learns of the settlement from a notification.
func (g *instance) startTrading() {
	g.submitAction(client.NewLoot(g.miner, minedOre).Request(), func(result *meridianv1.ActionResult) {
		ask := client.NewPlaceOrder(g.miner, &meridianv1.PlaceOrder{
			Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, Price: unitPrice, Quantity: minedOre.Quantity, ItemId: result.CreatedItemIds[0],
			MaxBrokerFee: maxBrokerFee, Metadata: []byte("station=7"), ExpireTime: time.Now().Add(time.Minute).UnixNano(),
		})
		g.submitAction(ask, func(result *meridianv1.ActionResult) {
			fmt.Fprintf(g.output, "listed order %d for a broker fee of %d\n", result.Order.OrderId, result.Order.Fee)
			g.openHangar()
		})
	})
}

// openHangar gives the buyer a hangar, and takes it out of the lease, because a settlement cannot deliver into a checked-out container.
func (g *instance) openHangar() {
	g.submitAction(client.NewLoot(g.buyer, client.Stack{Type: hangarType, Quantity: 1}).Request(), func(result *meridianv1.ActionResult) {
		g.hangarID = result.CreatedItemIds[0]
		g.submitAction(client.NewReturn(g.buyer, g.hangarID), func(*meridianv1.ActionResult) { g.buyOre() })
	})
}

func (g *instance) buyOre() {
	bid := client.NewPlaceOrder(g.buyer, &meridianv1.PlaceOrder{
		Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Price: unitPrice, Quantity: minedOre.Quantity, FillOrKill: true, DeliveryContainerId: g.hangarID,
	})
	// A notification may come before the response.
	g.awaitNotification(minerAccount, kindSettlement)
	g.awaitNotification(buyerAccount, kindSettlement)
	g.submitAction(bid, func(result *meridianv1.ActionResult) {
		fmt.Fprintf(g.output, "bought all %d units for %d\n", result.Order.FilledQuantity, result.Order.FilledValue)
	})
}

// countDeliveredOre reads only the ore in the buyer's hangar, however large the account is.
func (g *instance) countDeliveredOre(ctx context.Context) (string, error) {
	var unitCount int64
	for page, err := range g.ledger.ListItems(ctx, buyerAccount, client.ItemFilter{ContainerID: &g.hangarID, Type: oreType}) {
		if err != nil {
			return "", err
		}
		for _, item := range page.Items {
			unitCount += item.Quantity
		}
	}
	return fmt.Sprintf("the hangar holds %d units", unitCount), nil
}
