package market

import (
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxEvictableOrderCount keeps a book resident if loading it would stall the shard for over a few
	// milliseconds.
	maxEvictableOrderCount = 8192
	// Trim evicts up to baseEvictionCount books and skips up to baseSkipCount. Both counts grow by trimCountPerLoad for each
	// bookContentsBytes that were added since the previous call, so that eviction keeps up with any load rate.
	baseEvictionCount = 256
	baseSkipCount     = 16
	trimCountPerLoad  = 4
	// The headers cannot be evicted, but leave at least 1/minContentsDivisor of the limit to the contents.
	minContentsDivisor = 4
	// TrimAfterLoads waits until the loads exceed 1/earlyTrimDivisor of the limit.
	earlyTrimDivisor = 16
)

// residency is the state of eviction, which visits Market.residentBooks in a circle.
type residency struct {
	trimCursor int
	// trimmedBytes is the resident size at the end of the last Trim.
	trimmedBytes                        int64
	coldDirtyBytes, coldCheckpointBytes int64
	loadedBytes                         int64
}

// CountLoadedBytes returns the memory that all loads of books have taken.
func (m *Market) CountLoadedBytes() int64 { return m.residency.loadedBytes }

// IsEvicted reports whether the book id exists, and its next use loads it.
func (m *Market) IsEvicted(id command.BookID) bool {
	b := m.books.Get(hashtable.ID(id))
	return b != nil && b.bookContents == nil
}

// Usage returns the present estimates, in constant time.
func (m *Market) Usage() Usage {
	return Usage{
		ResidentBytes: m.residentBytes, DirtyBytes: m.dirtyBytes, BookCount: len(m.residentBooks),
		ColdDirtyBytes: m.residency.coldDirtyBytes, ColdCheckpointBytes: m.residency.coldCheckpointBytes,
	}
}

func (m *Market) updateResidentBytes(b *book) (grownBytes int64) {
	grownBytes = b.estimateBytes() - b.residentBytes
	m.residentBytes += grownBytes
	b.residentBytes += grownBytes
	return grownBytes
}

// countFirstChange precedes the first change of b in a generation.
func (m *Market) countFirstChange(b *book) {
	wasChanged := b.changedGeneration != 0 && b.changedGeneration+1 == m.checkpoint.generation
	if b.isCold = !wasChanged && b.openOrderCount <= maxEvictableOrderCount; b.isCold {
		m.residency.coldDirtyBytes += b.residentBytes
	}
}

// SetMemoryLimit replaces Config.MemoryLimitBytes.
func (m *Market) SetMemoryLimit(limitBytes int64) { m.config.MemoryLimitBytes = limitBytes }

func (m *Market) needsEviction() bool {
	limitBytes := m.config.MemoryLimitBytes
	return limitBytes > 0 && m.residentBytes > limitBytes && m.residentBytes-int64(m.books.Len())*bookHeaderBytes > limitBytes/minContentsDivisor
}

// Trim evicts books while memory is over the limit, with a bounded amount of work. It keeps those that are large, have
// payables or have changes in no durable checkpoint, and evicts those that were used recently last.
func (m *Market) Trim() {
	state := &m.residency
	addedCount := trimCountPerLoad * int(max(m.residentBytes-state.trimmedBytes, 0)/bookContentsBytes)
	evictionBudget, skipBudget := baseEvictionCount+addedCount, min(baseSkipCount+addedCount, 2*len(m.residentBooks))
	for evictionBudget > 0 && skipBudget > 0 && m.needsEviction() {
		state.trimCursor = (state.trimCursor + 1) % len(m.residentBooks)
		b := m.residentBooks[state.trimCursor]
		if b.isReferenced || b.changedGeneration >= m.checkpoint.durableGeneration || !b.isEvictable() {
			b.isReferenced, skipBudget = false, skipBudget-1
			continue
		}
		last := len(m.residentBooks) - 1
		m.residentBooks[state.trimCursor] = m.residentBooks[last]
		m.residentBooks, evictionBudget = m.residentBooks[:last], evictionBudget-1
		if b.id.Market() != 0 {
			m.listRegionalBooks(b.id)[0].evictedPrices = b.computeBestPrices()
		}
		m.dropContents(b)
	}
	state.trimmedBytes = m.residentBytes
}

// TrimAfterLoads is Trim if much was loaded since its last call.
func (m *Market) TrimAfterLoads() {
	if limitBytes := m.config.MemoryLimitBytes; limitBytes > 0 && m.residentBytes-m.residency.trimmedBytes > limitBytes/earlyTrimDivisor {
		m.Trim()
	}
}

func (m *Market) dropContents(b *book) {
	if b.bookContents != nil {
		b.releaseVectors()
	}
	m.residentBytes -= b.residentBytes
	b.bookContents, b.residentBytes = nil, 0
}
