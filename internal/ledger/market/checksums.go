package market

import (
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// changeDigest hashes each row at the end of its change. A checkpoint writes the row only if it still has that hash.
type changeDigest struct {
	// hashSum is the sum of those hashes since the last TakeDigest.
	hashSum uint64
	// openRows lists the rows of the change in progress. Those that it has deleted again have no bit in rowBits.open.
	openRows []openRow
	value    []byte
}

type openRow struct {
	tracker *rowTracker
	index   uint32
}

// TakeDigest returns a hash of the changes since its last call. It does not depend on what is resident.
func (m *Market) TakeDigest() uint64 {
	hashSum := m.changes.hashSum
	m.changes.hashSum = 0
	return hashSum
}

// sealChange hashes the header of b, and the rows that have changed since beginChange.
func (d *changeDigest) sealChange(b *book) {
	for _, row := range d.openRows {
		t := row.tracker
		if word, bit := &t.words.getElements()[row.index/64], uint64(1)<<(row.index%64); word.open&bit != 0 {
			word.open &^= bit
			var sequence uint64
			sequence, d.value = t.book.encodeRow(d.value[:0], t.kind, row.index)
			hash := digest.HashBytes(sequence, d.value)
			t.checksums.setLength(b.market.memory, max(int(t.checksums.length), int(row.index)+1))
			t.checksums.getElements()[row.index] = uint16(hash)
			d.hashSum += hash
		}
	}
	clear(d.openRows)
	d.openRows = d.openRows[:0]
	hash := d.hashHeader(b)
	b.headerChecksum = uint16(hash)
	d.hashSum += hash
}

// hashHeader includes the last candle, the only one that can change.
func (d *changeDigest) hashHeader(b *book) uint64 {
	if d.value = b.appendHeader(d.value[:0]); b.candleCount > 0 {
		d.value = b.getCandle(b.candleCount - 1).append(d.value)
	}
	return digest.HashBytes(uint64(b.commodity), d.value)
}

func (b *book) verifyHeader() {
	if uint16(b.market.changes.hashHeader(b)) != b.headerChecksum {
		panic(rows.MemoryDamage{Key: appendHeaderKey(nil, b.commodity)})
	}
}

// writeRow writes the record at index to the checkpoint in progress.
func (t *rowTracker) writeRow(index uint32) {
	b := t.book
	sequence, value := b.encodeRow(b.market.checkpoint.value[:0], t.kind, index)
	if uint16(digest.HashBytes(sequence, value)) != t.checksums.getElements()[index] {
		panic(rows.MemoryDamage{Key: appendRowKey(nil, b.commodity, t.kind, sequence)})
	}
	b.setRow(t.kind, sequence, value)
}
