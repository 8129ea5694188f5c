package conformance

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// testRegionalMarkets has an instance sell in two markets, read their prices, and buy into a hangar that it has checked out.
func (c *realCluster) testRegionalMarkets(t *testing.T, tested sdk) {
	const nearMarket, farMarket, hangarType = 7, 2_000_000_000, 900
	d := c.startInstance(t, tested, c.newAccount())
	seller, buyer := d.checkOut(c.newAccount()), d.checkOut(c.newAccount())
	commodity := uint32(seller.Account) // No other test trades it.
	stackID := d.submitRequest(client.NewLoot(seller, client.Stack{Type: commodity, Quantity: 10}).Request()).expectCommit().Action.CreatedItemIds[0]
	funding := client.NewLoot(buyer, client.NewHangar(hangarType, 1, nil)).MintMoney(buyer.Account, 1, 1000)
	hangarID := d.submitRequest(funding.Request()).expectCommit().Action.CreatedItemIds[0]
	for market, price := range map[uint32]int64{nearMarket: 20, farMarket: 10} {
		ask := &meridianv1.PlaceOrder{Market: market, Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: 5, ItemId: stackID}
		d.submitRequest(client.NewPlaceOrder(seller, ask)).expectCommit()
	}
	bid := &meridianv1.PlaceOrder{Market: nearMarket, Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 20, Quantity: 3, DeliveryContainerId: hangarID}
	if order := d.submitRequest(client.NewPlaceOrder(buyer, bid)).expectCommit().Action.Order; order.FilledValue != 60 {
		t.Fatalf("the bid has the result {%v}, expected 3 units at the price of its own market, 20", order)
	}
	view := d.submitRequest(client.NewReadBestPrices(commodity, 0)).expectCommit().Read.Book
	expected := &meridianv1.BookView{Commodity: commodity, BestPrices: []*meridianv1.BestPrices{
		{Market: nearMarket, Ask: &meridianv1.PriceLevel{Price: 20, Quantity: 2, OrderCount: 1}},
		{Market: farMarket, Ask: &meridianv1.PriceLevel{Price: 10, Quantity: 5, OrderCount: 1}},
	}}
	if !view.EqualVT(expected) {
		t.Fatalf("the best prices are {%v}, expected {%v}", view, expected)
	}
	waitUntil(t, "the goods in the hangar", func() bool {
		contents := &meridianv1.AccountQuery{Account: buyer.Account, ItemLimit: 10, ContainerId: &hangarID}
		items := d.submitRequest(client.NewRead(nil, contents)).expectCommit().Read.Accounts[0].Items
		return len(items) == 1 && items[0].Quantity == 3 && items[0].CheckedOut
	})
}
