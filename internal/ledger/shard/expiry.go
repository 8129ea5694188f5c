package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxEntryExpiryCount bounds the expired orders that the commands of one entry close together.
	maxEntryExpiryCount = 32_000
	// minCommandExpiryCount is what a command may close even beyond that bound, so that the backlog of one book does
	// not stop the ordinary expiries of another.
	minCommandExpiryCount = 16
)

// expireOrders removes a bounded number of the orders that the entry's wall time has passed.
func (b *bookExecutor) expireOrders() {
	b.entryExpiryCount = 0
	if next := b.market.NextExpireTime(); next == 0 || next > b.clock.WallTime() {
		return
	}
	b.scratch.effects.Reset()
	if b.market.ExpireOrders(b.clock.WallTime(), &b.scratch.effects) {
		b.recordOwnTransaction(kindExpiry)
	}
}

// issueUnexpiredTimestamp returns a new timestamp at which the books of c have no expired order, after closing
// those that they have. It returns an error if they are too many for this entry. It resets the effects in scratch.
func (b *bookExecutor) issueUnexpiredTimestamp(c *command.Command) (int64, *meridianv1.Error) {
	maxCount := max(maxEntryExpiryCount, b.entryExpiryCount+minCommandExpiryCount)
	for {
		timestamp := b.clock.IssueTimestamp()
		book := b.market.FindExpiredBook(c, timestamp)
		if book == 0 {
			return timestamp, nil
		}
		if b.entryExpiryCount >= maxCount {
			return timestamp, newUnavailableError("the book of %v is closing its expired orders", book)
		}
		limit := maxCount - b.entryExpiryCount
		b.entryExpiryCount += b.market.ExpireBookOrders(book, timestamp, limit, &b.scratch.effects)
		if book != c.Order.BookID() {
			b.entryExpiryCount += bookCost // A read of best prices may have to load each of many books.
		}
		b.recordOwnTransaction(kindExpiry)
		b.scratch.effects.Reset()
	}
}

// MustLogRead reports whether c reads a book that has an expired order at the shard's clock or at wallTime.
// ApplyCommand closes such orders before it reads, which TryRead cannot.
func (s *Shard) MustLogRead(c *command.Command, wallTime int64) bool {
	return s.market.FindExpiredBook(c, max(s.clock.Value(), wallTime)) != 0
}
