package command

import "fmt"

// BookID names a book: its market in the high 32 bits, and its commodity in the low 32. So the ID of a book of the
// global market is its commodity, in memory and in every stored form. 0 means no book.
type BookID uint64

// MakeBookID returns the ID of the book of commodity in market.
func MakeBookID(market, commodity uint32) BookID { return BookID(market)<<32 | BookID(commodity) }

// GetBookID returns the ID of the book that a message of the API names.
func GetBookID(message interface {
	GetMarket() uint32
	GetCommodity() uint32
},
) BookID {
	return MakeBookID(message.GetMarket(), message.GetCommodity())
}

// Market returns the book's market, which is 0 for the global one.
func (b BookID) Market() uint32 { return uint32(b >> 32) }

// Commodity returns the item type that the book trades.
func (b BookID) Commodity() uint32 { return uint32(b) }

// Split returns Market and Commodity.
func (b BookID) Split() (market, commodity uint32) { return b.Market(), b.Commodity() }

// Slot returns the book's slot. All books of a commodity share one, so that one read compares their prices.
func (b BookID) Slot() Slot { return BookSlot(b.Commodity()) }

// String returns the text that follows "the book of" in a message. That of a global book is stored in rejections.
func (b BookID) String() string {
	if b.Market() == 0 {
		return fmt.Sprintf("commodity %d", b.Commodity())
	}
	return fmt.Sprintf("commodity %d in market %d", b.Commodity(), b.Market())
}

// BookID returns the book that the command uses, or 0.
func (o *Order) BookID() BookID { return MakeBookID(o.Market, o.Commodity) }

// BookID returns the book of an OperationSettle or an OperationCloseOrder.
func (o *Operation) BookID() BookID { return MakeBookID(uint32(o.Target), o.Asset) }

// NewBookOperation returns an OperationSettle or an OperationCloseOrder of account for book.
func NewBookOperation(operationType OperationType, book BookID, account uint64, amount int64, key uint64) Operation {
	return Operation{Type: operationType, Asset: book.Commodity(), Target: uint64(book.Market()), Account: account, Amount: amount, Key: key}
}

// UsesRegionalMarkets reports whether the command has a parameter that needs EntryVersion7.
func (c *Command) UsesRegionalMarkets() bool { return c.Order.Market|c.BookQuery.MarketLimit != 0 }
