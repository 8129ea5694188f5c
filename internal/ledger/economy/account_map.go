package economy

import (
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

const minTableSize = 64

// accountMap maps account IDs to resident accounts by linear probing, at most half full, so a lookup
// usually costs one cache miss. One goroutine changes it; others may call mayContain meanwhile.
//
// It and the other lists of all accounts hold addresses in states, which the garbage collector does not follow.
type accountMap struct {
	states  slab.Allocator[accountState]
	entries []accountEntry
	count   int
	// published is entries, for other goroutines.
	published atomic.Pointer[[]accountEntry]
}

type accountEntry struct {
	// id is 0 in a free entry.
	id      atomic.Uint64
	address slab.Address
}

// mixBits is a bijection in which every output bit depends on every input bit.
func mixBits(value uint64) uint64 {
	const multiplier = 0xd6e8feb86659fd93
	value = (value ^ value>>32) * multiplier
	value = (value ^ value>>32) * multiplier
	return value ^ value>>32
}

// probe returns the index of accountID in entries, or that of the free entry that ends its search.
func probe(entries []accountEntry, accountID uint64) uint64 {
	mask := uint64(len(entries) - 1)
	for index := mixBits(accountID) & mask; ; index = (index + 1) & mask {
		if id := entries[index].id.Load(); id == accountID || id == 0 {
			return index
		}
	}
}

func (m *accountMap) get(accountID uint64) *accountState {
	if address := m.entries[probe(m.entries, accountID)].address; address != (slab.Address{}) {
		return m.getState(address)
	}
	return nil
}

func (m *accountMap) getState(address slab.Address) *accountState {
	return m.states.GetElement(address, 0)
}

func (m *accountMap) prefetchEntry(accountID uint64) {
	cpucache.PrefetchLine(&m.entries[mixBits(accountID)&uint64(len(m.entries)-1)])
}

// mayContain is safe on any goroutine. It may be wrong while the account's neighbors are being evicted.
func (m *accountMap) mayContain(accountID uint64) bool {
	entries := *m.published.Load()
	return entries[probe(entries, accountID)].id.Load() == accountID
}

func (m *accountMap) add(added *accountState) {
	if m.count++; 2*m.count > len(m.entries) {
		m.resize(2 * len(m.entries))
	}
	m.entries[probe(m.entries, added.id)].set(added.id, added.address)
}

func (e *accountEntry) set(accountID uint64, address slab.Address) {
	e.address = address
	e.id.Store(accountID)
}

func (m *accountMap) resize(size int) {
	entries := make([]accountEntry, size)
	for index := range m.entries {
		if id := m.entries[index].id.Load(); id != 0 {
			entries[probe(entries, id)].set(id, m.entries[index].address)
		}
	}
	m.entries = entries
	m.published.Store(&entries)
}

// remove deletes a resident account, and shifts back the entries whose search passed over it.
func (m *accountMap) remove(accountID uint64) {
	mask := uint64(len(m.entries) - 1)
	free := probe(m.entries, accountID)
	for index := (free + 1) & mask; m.entries[index].id.Load() != 0; index = (index + 1) & mask {
		id := m.entries[index].id.Load()
		if (index-mixBits(id))&mask >= (index-free)&mask {
			m.entries[free].set(id, m.entries[index].address)
			free = index
		}
	}
	m.entries[free].set(0, slab.Address{})
	m.count--
}
