package market

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// CloseOrder closes orderID, if it is open in the book with id, and makes its remainder payable.
func (m *Market) CloseOrder(id command.BookID, orderID uint64, effects *effect.List) {
	b := m.findBook(id)
	if b == nil {
		return
	}
	if index := b.findOpenOrder(orderID); index != noIndex {
		m.beginChange(b)
		b.expireOrder(index, effects)
		m.finishChange(b)
	}
}

// IsUnchecked reports whether the book with id has open orders from before command.EntryVersion3, whose accounts
// may be frozen. No order may be placed or amended in it until MarkChecked.
func (m *Market) IsUnchecked(id command.BookID) bool {
	b := m.books.Get(hashtable.ID(id))
	return b != nil && !b.isChecked && b.openOrderCount > 0
}

// MarkChecked records that no account with an open order in the existing book with id is frozen.
func (m *Market) MarkChecked(id command.BookID) {
	b := m.findBook(id)
	m.beginChange(b)
	b.isChecked, b.uncheckedAccounts = true, nil
	m.finishChange(b)
}

// ListUncheckedBooks returns the lowest IDs of books that are IsUnchecked, at most limit. It caches the set, so it must
// not be called before the last entry of command.EntryVersion2.
func (m *Market) ListUncheckedBooks(limit int) (ids []command.BookID) {
	if !m.hasListedUncheckedBooks {
		for _, b := range m.books.All() {
			if m.IsUnchecked(b.id) {
				m.uncheckedBooks = append(m.uncheckedBooks, b.id)
			}
		}
		slices.Sort(m.uncheckedBooks)
		m.hasListedUncheckedBooks = true
	}
	for len(m.uncheckedBooks) > 0 && len(ids) < limit {
		if m.IsUnchecked(m.uncheckedBooks[0]) {
			ids = append(ids, m.uncheckedBooks[0])
		}
		m.uncheckedBooks = m.uncheckedBooks[1:]
	}
	m.uncheckedBooks = slices.Concat(ids, m.uncheckedBooks)
	return ids
}

// VisitUncheckedAccounts calls visit, in ascending order and until it returns false, for the accounts above
// afterAccount that have an open order in the book with id, which exists and is not checked.
func (m *Market) VisitUncheckedAccounts(id command.BookID, afterAccount uint64, visit func(account uint64) bool) {
	b := m.findBook(id)
	if b.uncheckedAccounts == nil {
		// A released trader keeps its account, and has no open order.
		for index := uint32(noIndex + 1); index < b.traders.length; index++ {
			if t := b.traders.at(index); t.openOrders.first != noIndex {
				b.uncheckedAccounts = append(b.uncheckedAccounts, t.account)
			}
		}
		slices.Sort(b.uncheckedAccounts)
	}
	start, _ := slices.BinarySearch(b.uncheckedAccounts, afterAccount)
	for _, account := range b.uncheckedAccounts[start:] {
		index := b.findTrader(account)
		if account != afterAccount && index != noIndex && b.traders.at(index).openOrders.first != noIndex && !visit(account) {
			return
		}
	}
}
