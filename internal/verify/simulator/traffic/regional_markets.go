package traffic

import (
	"github.com/dovetailforge/meridian/api/hangar"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Most catalogs put stationMarket at stationLocation.
const stationMarket, stationLocation = 7, 70

// hasRegionalMarkets is true for half of the seeds. The others keep all their orders in few books, where more of them cross.
func (c *Clients) hasRegionalMarkets() bool { return c.accounts[0].id%2 == 0 }

func (c *Clients) listBooks() (books []command.BookID) {
	for commodity := range uint32(commodityCount) {
		books = append(books, command.MakeBookID(0, commodity+1))
	}
	if c.hasRegionalMarkets() {
		books = append(books, command.MakeBookID(stationMarket, 1), command.MakeBookID(stationMarket, 2), command.MakeBookID(command.MaxMarket, 1))
	}
	return books
}

func (c *Clients) drawBook() command.BookID {
	books := c.listBooks()
	return books[c.random.Uint32N(uint32(len(books)))]
}

// newBookQuery returns a query for all of book and for the orders of a, often with the prices of other markets.
func (c *Clients) newBookQuery(book command.BookID, a *account) *meridianv1.BookQuery {
	query := &meridianv1.BookQuery{Market: book.Market(), Commodity: book.Commodity(), Depth: command.MaxBookDepth, Account: a.id, CandleCount: 2}
	if c.hasRegionalMarkets() {
		query.MarketLimit = c.random.Uint32N(4)
	}
	return query
}

// drawHangarLocation sometimes returns a location whose digits start with those of stationLocation.
func (c *Clients) drawHangarLocation() uint64 {
	if c.drawChance(0.2) {
		return 10 * stationLocation
	}
	return stationLocation
}

func (c *Clients) drawMarketRules() []*meridianv1.MarketRule {
	if !c.hasRegionalMarkets() {
		return nil
	}
	rules := []*meridianv1.MarketRule{{Market: stationMarket, Location: c.drawHangarLocation()}, {Market: command.MaxMarket}}
	return rules[:min(c.random.IntN(6), len(rules))]
}

// useHangar makes order sell from a hangar of a and deliver into it, and sometimes relocates that hangar at about the same
// time. If a has none, it mints one for later orders.
func (c *Clients) useHangar(a *account, order *meridianv1.PlaceOrder) {
	attributes := hangar.MakeAttributes(c.drawHangarLocation(), []byte("name")[:4*c.random.IntN(2)])
	found := c.drawItem(a, func(item *meridianv1.Item) bool { return hangar.ParseLocation(item.Attributes) != 0 })
	if hangar.ParseLocation(found.Attributes) == 0 {
		newMint := func(itemType uint32, quantity int64, container uint32, attributes []byte) *meridianv1.Operation {
			mint := &meridianv1.MintItem{Account: a.id, Type: itemType, Quantity: quantity, ContainerOperation: container, Attributes: attributes}
			return &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}}
		}
		c.sendTransaction(a, newTransaction("loot", newMint(itemTypeCount, 1, 0, attributes), newMint(itemTypeCount, 1, 1, nil), newMint(1, 60, 2, nil), newMint(2, 60, 1, nil)))
		return
	}
	if order.DeliveryContainerId = found.Id; order.ItemId != 0 && c.drawChance(0.8) {
		order.ItemId = c.drawItem(a, func(item *meridianv1.Item) bool { return item.Type == order.Commodity && item.ContainerId != 0 }).Id
	}
	if c.drawChance(0.15) {
		set := &meridianv1.Operation_SetAttributes{SetAttributes: &meridianv1.SetAttributes{Account: a.id, ItemId: found.Id, Attributes: attributes}}
		c.runSoon(func() {
			c.sendTransaction(a, newTransaction("relocate", &meridianv1.Operation{Body: set}, c.drawPay(a, c.drawOtherAccount(a))))
		})
	}
}
