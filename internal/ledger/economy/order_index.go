package economy

import (
	"math"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// makeOrderKey returns the key of an order in its account's index. The keys are in the order of book, and then of orderID.
func makeOrderKey(book command.BookID, orderID uint64) paged.Key {
	if book.Market() == 0 {
		return paged.Key{High: firstOrderKey + uint64(book), Low: orderID}
	}
	return paged.Key{High: firstRegionalOrderKey + uint64(book), Low: orderID}
}

// visitOrderIndex calls visit, until it returns false, for the entries of the order index from firstOrderID of firstBook on.
func (a account) visitOrderIndex(firstBook command.BookID, firstOrderID uint64, visit func(book command.BookID, orderID uint64) bool) {
	first, isStopped := makeOrderKey(firstBook, firstOrderID), false
	visitRange := func(baseKey, lastKey uint64) {
		a.getIndex().Ascend(first, paged.Key{High: lastKey, Low: math.MaxUint64}, func(cursor paged.Cursor) bool {
			key := cursor.Key()
			isStopped = !visit(command.BookID(key.High-baseKey), key.Low)
			return !isStopped
		})
	}
	if firstBook.Market() == 0 {
		visitRange(firstOrderKey, lastOrderKey)
		first = paged.Key{High: firstRegionalOrderKey}
	}
	if !isStopped {
		visitRange(firstRegionalOrderKey, lastRegionalOrderKey)
	}
}
