package checker

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// bookID has a book's market in the high half, and its commodity in the low half.
type bookID uint64

func makeBookID(market, commodity uint32) bookID { return bookID(market)<<32 | bookID(commodity) }

// bookReference is a message that names a book.
type bookReference interface {
	GetMarket() uint32
	GetCommodity() uint32
}

func getBookID(message bookReference) bookID {
	return makeBookID(message.GetMarket(), message.GetCommodity())
}

func (b bookID) getMarket() uint32    { return uint32(b >> 32) }
func (b bookID) getCommodity() uint32 { return uint32(b) }

// getPartitionKey keeps the books of one commodity in one partition, because a read compares their prices.
func getPartitionKey(kind subjectKind, subject uint64) uint64 {
	if kind == subjectBook {
		return uint64(bookID(subject).getCommodity())
	}
	return subject
}

// checkBestPrices checks the part of view that answers query.MarketLimit.
func (p *partition) checkBestPrices(s *step, query *meridianv1.BookQuery, view *meridianv1.BookView) {
	var books []*book
	if query.MarketLimit > 0 {
		for id, b := range p.books {
			if id.getCommodity() == query.Commodity && id.getMarket() >= query.Market && b.bids.Len()+b.asks.Len() > 0 {
				books = append(books, b)
			}
		}
	}
	slices.SortFunc(books, func(left, right *book) int { return cmp.Compare(left.id, right.id) })
	var nextMarket uint32
	if len(books) > int(query.MarketLimit) {
		books, nextMarket = books[:query.MarketLimit], books[query.MarketLimit].id.getMarket()
	}
	if len(view.BestPrices) != len(books) || view.NextMarket != nextMarket {
		p.reportStep(PromiseSerialOrder, s, "best prices %v with next_market %d, expected %d markets and %d", view.BestPrices, view.NextMarket, len(books), nextMarket)
		return
	}
	for index, b := range books {
		p.checkExpiries(s, b)
		if difference := b.compareBestPrices(view.BestPrices[index]); difference != "" {
			p.reportStep(PromiseSerialOrder, s, "the best prices of market %d: %s", b.id.getMarket(), difference)
		}
	}
}

func (b *book) compareBestPrices(actual *meridianv1.BestPrices) string {
	if actual.Market != b.id.getMarket() || actual.Halted != b.isHalted {
		return fmt.Sprintf("{%v}, expected halted %t", actual, b.isHalted)
	}
	compareSide := func(side meridianv1.Side, best *meridianv1.PriceLevel) string {
		if best == nil {
			return b.compareLevels(side, 1, nil)
		}
		return b.compareLevels(side, 1, []*meridianv1.PriceLevel{best})
	}
	return cmp.Or(compareSide(sideBuy, actual.Bid), compareSide(sideSell, actual.Ask))
}
