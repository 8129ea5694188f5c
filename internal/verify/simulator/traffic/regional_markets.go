package traffic

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// stationMarket is a regional market.
const stationMarket = 7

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
