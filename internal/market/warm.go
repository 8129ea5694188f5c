package market

import (
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/cpucache"
	"github.com/dovetailforge/meridian/internal/hashtable"
)

const (
	// maxWarmLevelCount and maxWarmWordCount are the sizes up to which all price levels and row bits of a book are loaded.
	maxWarmLevelCount = 48
	maxWarmWordCount  = 8
)

// bookUse is a command's use of a book for one account.
type bookUse struct {
	commodity hashtable.ID
	account   uint64
	command   *command.Command
	book      *book
}

// Warm starts to load the resident local books of commands into the CPU cache, shortly before they are
// executed. It changes no result. Each pass follows one pointer for all the books, so that their cache misses overlap.
func (m *Market) Warm(commands []*command.Command) {
	m.uses = m.uses[:0]
	for _, c := range commands {
		if c.UsesBook() {
			m.addUse(c, c.Order.Commodity, c.Actor)
		} else if c.Type == command.TypeSettlement {
			for index := range c.Operations {
				m.addUse(c, c.Operations[index].Asset, c.Operations[index].Account)
			}
		}
	}
	for index := range m.uses {
		if b := m.books.Get(m.uses[index].commodity); b != nil {
			cpucache.Prefetch(b)
			m.uses[index].book = b
		}
	}
	resident := m.uses[:0]
	for _, use := range m.uses {
		if use.book != nil && use.book.bookContents != nil {
			cpucache.Prefetch(use.book.bookContents)
			resident = append(resident, use)
		}
	}
	for index := range resident {
		resident[index].warmArrays()
	}
	for index := range resident {
		resident[index].warmRecords()
	}
}

func (m *Market) addUse(c *command.Command, commodity uint32, account uint64) {
	if m.config.Slots.Contains(command.BookSlot(commodity)) {
		m.books.Prefetch(hashtable.ID(commodity))
		m.uses = append(m.uses, bookUse{commodity: hashtable.ID(commodity), account: account, command: c})
	}
}

func (u *bookUse) warmArrays() {
	b, c := u.book, u.command
	if c.Type != command.TypeSettlement {
		cpucache.PrefetchCapacity(b.levels.firstChunk, min(int(b.levels.length), maxWarmLevelCount))
	}
	if c.Type == command.TypeRead {
		return
	}
	cpucache.Prefetch(b.traderIndexes.getHomeSlot(u.account))
	if len(c.IDs) > 0 {
		cpucache.Prefetch(b.openOrderIndexes.getHomeSlot(c.IDs[0]))
	}
	b.orders.warmFreeList()
	b.traders.warmFreeList()
	cpucache.PrefetchCapacity(b.orderRows.words, maxWarmWordCount)
	cpucache.PrefetchCapacity(b.payableRows.words, maxWarmWordCount)
}

func (u *bookUse) warmRecords() {
	b, c := u.book, u.command
	if c.Type == command.TypeRead {
		return
	}
	b.traders.warmRecord(b.traderIndexes.getHomeSlot(u.account).index)
	if len(c.IDs) > 0 {
		b.orders.warmRecord(b.openOrderIndexes.getHomeSlot(c.IDs[0]).index)
	}
	if c.Type == command.TypePlaceOrder {
		b.orders.warmNextRecord()
		b.traders.warmNextRecord()
		if best := b.getSide(buy + sell - c.Order.Side).bestLevel; best != noIndex {
			b.orders.warmRecord(b.levels.at(best).orders.first)
		}
	}
}
