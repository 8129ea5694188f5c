package market

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxPrefetchLevelCount is the number of a side's best price levels that are loaded.
	maxPrefetchLevelCount = 32
	// maxPrefetchWordCount is the size up to which all row bits of a book are loaded.
	maxPrefetchWordCount = 8
)

// bookUse is a command's use of a book for one account.
type bookUse struct {
	id      hashtable.ID
	account uint64
	command *command.Command
	book    *book
	// The command probably uses these records: the order that it cancels or fills, and the level at which it rests.
	trader, order, level uint32
	// isRepeat is true if the previous use loads the same parts of the book, apart from those of the account.
	isRepeat bool
}

// Prefetch starts to load the resident local books of commands into the CPU cache, shortly before they are
// executed. It changes no result. Each pass follows one pointer for all the books, so that their cache misses overlap.
func (m *Market) Prefetch(commands []*command.Command) {
	m.uses = m.uses[:0]
	for _, c := range commands {
		switch {
		case c.UsesBook() && c.Type == command.TypeRead:
			m.addUse(c, c.Order.BookID(), c.BookQuery.Account)
		case c.UsesBook():
			m.addUse(c, c.Order.BookID(), c.Actor)
		case c.Type == command.TypeSettlement:
			for index := range c.Operations {
				m.addUse(c, c.Operations[index].BookID(), c.Operations[index].Account)
			}
		}
	}
	for index := range m.uses {
		if b := m.books.Get(m.uses[index].id); b != nil {
			if m.uses[index].book = b; !m.uses[index].isRepeat {
				cpucache.Prefetch(b)
			}
		}
	}
	resident := m.uses[:0]
	for index := range m.uses {
		if use := &m.uses[index]; use.book != nil && use.book.bookContents != nil {
			use.prefetchContents()
			resident = append(resident, *use)
		}
	}
	for index := range resident {
		resident[index].prefetchArrays()
	}
	for index := range resident {
		resident[index].prefetchRecords()
	}
	for index := range resident {
		resident[index].prefetchLinkedRecords()
	}
}

func (m *Market) addUse(c *command.Command, id command.BookID, account uint64) {
	isRepeat := false
	if last := len(m.uses) - 1; last >= 0 {
		previous := &m.uses[last]
		isRepeat = previous.id == hashtable.ID(id) && previous.command.Type == c.Type && c.Type != command.TypeRead && len(c.IDs) == 0
		// An order that follows another on its book needs its trader only if it rests, and a settlement has several operations for an account.
		if isRepeat && (c.Type == command.TypePlaceOrder || previous.account == account) {
			return
		}
	}
	if m.config.Slots.Contains(id.Slot()) {
		m.books.Prefetch(hashtable.ID(id))
		m.uses = append(m.uses, bookUse{id: hashtable.ID(id), account: account, command: c, isRepeat: isRepeat})
	}
}

func (u *bookUse) prefetchContents() {
	if u.command.Type == command.TypeRead && u.account == 0 {
		cpucache.Prefetch(&u.book.bookDepth)
	} else if !u.isRepeat {
		cpucache.Prefetch(u.book.bookContents)
	}
}

func (u *bookUse) prefetchArrays() {
	b, c := u.book, u.command
	if u.account != 0 {
		cpucache.Prefetch(b.traderIndexes.getHomeSlot(u.account))
	}
	if u.isRepeat {
		return
	}
	if c.Type == command.TypeRead {
		b.bids.prefetchBestEntries(u.getDepth())
		b.asks.prefetchBestEntries(u.getDepth())
		return
	}
	if c.Type == command.TypePlaceOrder {
		b.getSide(c.Order.Side).prefetchBestEntries(maxPrefetchLevelCount)
		b.levels.prefetchRecord(u.getMakerLevel())
	}
	if len(c.IDs) > 0 {
		cpucache.Prefetch(b.openOrderIndexes.getHomeSlot(c.IDs[0]))
	}
	b.orders.prefetchFreeList()
	b.traders.prefetchFreeList()
	cpucache.PrefetchCapacity(b.orderRows.words.getElements(), maxPrefetchWordCount)
	cpucache.PrefetchCapacity(b.payableRows.words.getElements(), maxPrefetchWordCount)
}

func (u *bookUse) getDepth() int { return min(int(u.command.BookQuery.Depth), maxPrefetchLevelCount) }

func (u *bookUse) getMakerLevel() uint32 {
	return u.book.getSide(buy + sell - u.command.Order.Side).bestLevel
}

func (u *bookUse) prefetchRecords() {
	b, c := u.book, u.command
	if u.account != 0 {
		u.trader = b.traderIndexes.findCandidate(u.account)
		b.traders.prefetchRecord(u.trader)
	}
	switch {
	case c.Type == command.TypeRead:
		for _, side := range [...]*levelIndex{&b.bids, &b.asks} {
			for _, entry := range side.getBestEntries(u.getDepth()) {
				b.levels.prefetchRecord(entry.level)
			}
		}
	case len(c.IDs) > 0:
		u.order = b.openOrderIndexes.findCandidate(c.IDs[0])
		b.orders.prefetchRecord(u.order)
	case c.Type == command.TypePlaceOrder:
		b.orders.prefetchNextRecord()
		b.traders.prefetchNextRecord()
		u.level = b.getSide(c.Order.Side).findLevel(getPriceRank(c.Order.Side, c.Order.Price))
		b.levels.prefetchRecord(u.level)
		if best := u.getMakerLevel(); best != noIndex && u.level == noIndex {
			u.order = b.levels.at(best).orders.first
			b.orders.prefetchRecord(u.order)
		}
	}
}

func (u *bookUse) prefetchLinkedRecords() {
	b := u.book
	if u.trader != noIndex {
		t := b.traders.at(u.trader)
		b.orders.prefetchRecord(t.openOrders.last)
		b.orders.prefetchRecord(t.closedOrders.first)
	}
	if u.level != noIndex {
		b.orders.prefetchRecord(b.levels.at(u.level).orders.last)
	}
	if u.order != noIndex {
		o := b.orders.at(u.order)
		b.levels.prefetchRecord(o.level)
		b.traders.prefetchRecord(o.trader)
		b.orders.prefetchRecord(o.links[levelLinks].previous)
		b.orders.prefetchRecord(o.links[levelLinks].next)
		cpucache.Prefetch(b.openOrderIndexes.getHomeSlot(o.id))
	}
}
