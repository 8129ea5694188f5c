package economy

import (
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

const (
	// accountPartitionBits is the number of high bits of a hash that select a partition.
	accountPartitionBits = 6
	minPartitionSize     = 8
)

// accountMap maps account IDs to resident accounts by linear probing, at most half full, so a lookup
// usually costs one cache miss. One goroutine changes it; others may call mayContain meanwhile.
// Each partition grows by itself, so no add rehashes more than a small part of the accounts.
//
// It and the other lists of all accounts hold addresses in states, which the garbage collector does not follow.
type accountMap struct {
	states     slab.Allocator[accountState]
	partitions [1 << accountPartitionBits]accountPartition
	count      int
}

type accountPartition struct {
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

// probe returns the entry of accountID, whose mixBits is hash, or the free entry that ends its search.
func probe(entries []accountEntry, accountID, hash uint64) *accountEntry {
	mask := uint64(len(entries) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if id := entries[index].id.Load(); id == accountID || id == 0 {
			return &entries[index]
		}
	}
}

// initialize precedes the first use of m.
func (m *accountMap) initialize() {
	m.states = *slab.NewAllocator[accountState](1)
	for index := range m.partitions {
		m.partitions[index].resize(minPartitionSize)
	}
}

func (m *accountMap) getPartition(hash uint64) *accountPartition {
	return &m.partitions[hash>>(64-accountPartitionBits)]
}

func (m *accountMap) get(accountID uint64) *accountState {
	hash := mixBits(accountID)
	if address := probe(m.getPartition(hash).entries, accountID, hash).address; address != (slab.Address{}) {
		return m.getState(address)
	}
	return nil
}

func (m *accountMap) getState(address slab.Address) *accountState {
	return m.states.GetElement(address, 0)
}

func (m *accountMap) prefetchEntry(accountID uint64) {
	hash := mixBits(accountID)
	entries := m.getPartition(hash).entries
	cpucache.PrefetchLine(&entries[hash&uint64(len(entries)-1)])
}

// mayContain is safe on any goroutine. It may be wrong while the account's neighbors are being evicted.
func (m *accountMap) mayContain(accountID uint64) bool {
	hash := mixBits(accountID)
	return probe(*m.getPartition(hash).published.Load(), accountID, hash).id.Load() == accountID
}

func (m *accountMap) add(added *accountState) {
	hash := mixBits(added.id)
	p := m.getPartition(hash)
	if p.count++; 2*p.count > len(p.entries) {
		p.resize(2 * len(p.entries))
	}
	m.count++
	probe(p.entries, added.id, hash).set(added.id, added.address)
}

func (e *accountEntry) set(accountID uint64, address slab.Address) {
	e.address = address
	e.id.Store(accountID)
}

func (p *accountPartition) resize(size int) {
	entries := make([]accountEntry, size)
	for index := range p.entries {
		if id := p.entries[index].id.Load(); id != 0 {
			probe(entries, id, mixBits(id)).set(id, p.entries[index].address)
		}
	}
	p.entries = entries
	p.published.Store(&entries)
}

// remove deletes a resident account, and shifts back the entries whose search passed over it.
func (m *accountMap) remove(accountID uint64) {
	hash := mixBits(accountID)
	p := m.getPartition(hash)
	mask := uint64(len(p.entries) - 1)
	free := hash & mask
	for removed := probe(p.entries, accountID, hash); &p.entries[free] != removed; {
		free = (free + 1) & mask
	}
	for index := (free + 1) & mask; p.entries[index].id.Load() != 0; index = (index + 1) & mask {
		id := p.entries[index].id.Load()
		if (index-mixBits(id))&mask >= (index-free)&mask {
			p.entries[free].set(id, p.entries[index].address)
			free = index
		}
	}
	p.entries[free].set(0, slab.Address{})
	p.count--
	m.count--
}

// visitAll calls visit for each resident account.
func (m *accountMap) visitAll(visit func(*accountState)) {
	for partitionIndex := range m.partitions {
		entries := m.partitions[partitionIndex].entries
		for index := range entries {
			if entries[index].id.Load() != 0 {
				visit(m.getState(entries[index].address))
			}
		}
	}
}
