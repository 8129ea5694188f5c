package market

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func setMarket(c *command.Command, market uint32) *command.Command {
	c.Order.Market = market
	return c
}

func newPriceRead(firstMarket, marketLimit uint32) *command.Command {
	return &command.Command{Type: command.TypeRead, Order: command.Order{Market: firstMarket, Commodity: ore}, BookQuery: command.BookQuery{MarketLimit: marketLimit}}
}

func (f *fixture) readPrices(firstMarket, marketLimit uint32) *meridianv1.BookView {
	view := &meridianv1.BookView{}
	f.Read(newPriceRead(firstMarket, marketLimit), view)
	return view
}

func TestBestPricesOfEvictedBooksNeedNoLoad(t *testing.T) {
	f := newFixture(t)
	// Each bid is above the asks of the other markets. Market 5 has no open order.
	for _, c := range []*command.Command{
		setMarket(newPlacement(seller, sell, 10, 2), command.MaxMarket), setMarket(newPlacement(bystander, sell, 10, 3), command.MaxMarket),
		setMarket(newPlacement(buyer, buy, 20, 1), 7), setMarket(newPlacement(seller, sell, 21, 4), 7), setMarket(newPlacement(buyer, buy, 19, 9), 7),
		setMarket(newCancellation(buyer), 5), newPlacement(buyer, buy, 30, 6),
	} {
		requireEqual(t, "filled quantity", f.runCommand(c).FilledQuantity, 0)
	}
	expected := &meridianv1.BookView{Commodity: ore, BestPrices: []*meridianv1.BestPrices{
		{Bid: &meridianv1.PriceLevel{Price: 30, Quantity: 6, OrderCount: 1}},
		{Market: 7, Bid: &meridianv1.PriceLevel{Price: 20, Quantity: 1, OrderCount: 1}, Ask: &meridianv1.PriceLevel{Price: 21, Quantity: 4, OrderCount: 1}},
		{Market: command.MaxMarket, Ask: &meridianv1.PriceLevel{Price: 10, Quantity: 5, OrderCount: 2}},
	}}
	requireEqual(t, "prices of resident books", f.readPrices(0, 3), expected)
	requireEqual(t, "page", f.readPrices(1, 1), &meridianv1.BookView{Commodity: ore, Market: 1, BestPrices: expected.BestPrices[1:2], NextMarket: command.MaxMarket})

	f.takeCheckpoint()
	f.SetMemoryLimit(1)
	for name, dropBooks := range map[string]func(){"an eviction": func() { f.takeCheckpoint(); f.Trim() }, "a restart": f.restartMarket} {
		dropBooks()
		requireEqual(t, "prices after "+name, f.readPrices(0, 3), expected)
		requireEqual(t, "resident books after "+name, f.Usage().BookCount, 1)
	}
	requireEqual(t, "value from the reloaded book", f.runCommand(setMarket(newPlacement(buyer, buy, 30, 9), command.MaxMarket)).FilledValue, 50)
}

func BenchmarkBestPrices(b *testing.B) {
	for _, marketCount := range []uint32{10, 3000} {
		f := newFixture(b)
		for market := range marketCount {
			f.runCommand(setMarket(newPlacement(buyer, buy, 10, 1), market+1))
			f.runCommand(setMarket(newPlacement(seller, sell, 11, 1), market+1))
		}
		for _, state := range []string{"resident", "evicted"} {
			b.Run(fmt.Sprintf("%d/%s", marketCount, state), func(b *testing.B) {
				read, view := newPriceRead(0, command.MaxMarketPageSize), &meridianv1.BookView{}
				for b.Loop() {
					f.Read(read, view)
				}
			})
			f.restartMarket()
		}
	}
}
