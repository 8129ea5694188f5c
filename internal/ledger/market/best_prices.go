package market

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// bestLevel is the best price level of one side. Its price is 0 if the side has no order.
type bestLevel struct {
	price, quantity int64
	orderCount      uint32
}

// bestPrices is the top of a book. A regional book stores it with its header, so that a read of
// the prices of thousands of markets loads none of their books.
type bestPrices struct{ bid, ask bestLevel }

// regionalBook is an element of Market.regionalBooks.
type regionalBook struct {
	id   command.BookID
	book *book
	// evictedPrices is valid while the book is evicted. Matching does not update it.
	evictedPrices bestPrices
}

func (b *book) computeBestPrices() bestPrices {
	return bestPrices{b.getBestLevel(&b.bids), b.getBestLevel(&b.asks)}
}

func (b *book) getBestLevel(side *levelIndex) bestLevel {
	for index := range side.listLevels() {
		level := b.levels.at(index)
		return bestLevel{level.price, level.quantity.Saturate(), level.orderCount}
	}
	return bestLevel{}
}

func (l bestLevel) append(buffer []byte) []byte {
	return appendVarints(buffer, uint64(l.price), uint64(l.quantity), uint64(l.orderCount))
}

func readBestLevel(reader *codec.Reader) bestLevel {
	return bestLevel{int64(reader.Uint()), int64(reader.Uint()), uint32(reader.Uint())}
}

// export returns l in reused, which may be nil, or nil for a side without orders.
func (l bestLevel) export(reused *meridianv1.PriceLevel) *meridianv1.PriceLevel {
	if l.price == 0 {
		return nil
	}
	if reused == nil {
		reused = new(meridianv1.PriceLevel)
	}
	reused.Price, reused.Quantity, reused.OrderCount = l.price, l.quantity, l.orderCount
	return reused
}

// findRegionalBooks returns the regional books of the commodity of first, and the index of first or of its successor.
func (m *Market) findRegionalBooks(first command.BookID) (books []regionalBook, index int) {
	books = m.regionalBooks[first.Commodity()]
	index, _ = slices.BinarySearchFunc(books, first, func(entry regionalBook, id command.BookID) int { return cmp.Compare(entry.id, id) })
	return books, index
}

// listRegionalBooks returns the regional books of the commodity of first, from its market on.
func (m *Market) listRegionalBooks(first command.BookID) []regionalBook {
	books, index := m.findRegionalBooks(first)
	return books[index:]
}

func (m *Market) addRegionalBook(b *book, prices bestPrices) {
	books, index := m.findRegionalBooks(b.id)
	m.regionalBooks[b.id.Commodity()] = slices.Insert(books, index, regionalBook{b.id, b, prices})
}

// readBestPrices adds to view the prices of at most limit markets, from that of first on. firstBook is that book or nil.
func (m *Market) readBestPrices(first command.BookID, firstBook *book, limit int, view *meridianv1.BookView) {
	addPrices := func(b *book, prices bestPrices) {
		added := addElement(&view.BestPrices)
		added.Market, added.Halted, added.Bid, added.Ask = b.id.Market(), b.isHalted, prices.bid.export(added.Bid), prices.ask.export(added.Ask)
	}
	if first.Market() == 0 && firstBook != nil && firstBook.openOrderCount > 0 {
		addPrices(firstBook, firstBook.computeBestPrices())
	}
	books := m.listRegionalBooks(first)
	for index := range books {
		switch b := books[index].book; {
		case b.openOrderCount == 0:
		case len(view.BestPrices) == limit:
			view.NextMarket = b.id.Market()
			return
		case b.bookContents == nil:
			addPrices(b, books[index].evictedPrices)
		default:
			addPrices(b, b.computeBestPrices())
		}
	}
}
