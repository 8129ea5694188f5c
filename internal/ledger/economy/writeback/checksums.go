package writeback

import (
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// Hasher is a Row with a faster hash than that of its encoding.
type Hasher interface {
	// HashRow returns a hash of the row's key and value, which is equal on all replicas.
	HashRow() uint64
}

// Seal sets the checksum of a row that has just been loaded, or whose changes have ended.
func (s *State) Seal(hash uint64) { s.checksum, s.isOpen = uint16(hash), false }

// IsOpen reports whether Modify was called for the row since the last SealRows.
func (s *State) IsOpen() bool { return s.isOpen }

// HasChecksum reports whether hash is that of the last Seal.
func (s *State) HasChecksum(hash uint64) bool { return s.checksum == uint16(hash) }

// SealRows ends the changes of the rows that were modified since its last call, and returns the sum of their hashes.
// A checkpoint writes such a row only if it still has that hash, and otherwise panics with rows.MemoryDamage.
func (t *Tracker[Memory]) SealRows() (hashSum uint64) {
	for _, address := range t.open.addresses {
		t.table.PrefetchRow(address, 0)
	}
	for _, address := range t.open.addresses {
		hashSum += t.table.SealRow(address)
	}
	for _, entry := range t.open.rows {
		hash := t.hashRow(entry.row)
		entry.state.Seal(hash)
		hashSum += hash
	}
	clear(t.open.rows)
	t.open = dirtyList[Memory]{t.open.rows[:0], t.open.addresses[:0]}
	return hashSum
}

func (t *Tracker[Memory]) hashRow(row Row[Memory]) uint64 {
	if hasher, isHasher := row.(Hasher); isHasher {
		return hasher.HashRow()
	}
	t.value = row.AppendValue(row.AppendKey(t.value[:0]), t.memory)
	return digest.HashBytes(0, t.value)
}

func (t *Tracker[Memory]) verifyRow(state *State, row Row[Memory]) {
	if !state.HasChecksum(t.hashRow(row)) {
		panic(rows.MemoryDamage{Key: row.AppendKey(nil)})
	}
}
