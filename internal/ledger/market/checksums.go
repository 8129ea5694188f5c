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
			hash := t.hashRow(row.index)
			if int(row.index) >= int(t.checksums.length) {
				t.checksums.setLength(b.market.memory, int(row.index)+1)
			}
			t.checksums.getElements()[row.index] = uint16(hash)
			d.hashSum += hash
		}
	}
	clear(d.openRows)
	d.openRows = d.openRows[:0]
	hash := b.hashHeader()
	b.headerChecksum = uint16(hash)
	d.hashSum += hash
}

// hashHeader includes the last candle, the only one that can change.
func (b *book) hashHeader() uint64 {
	hash := digest.HashPair(b.lastSequence, b.candleCount) + digest.HashPair(b.burnedFees.High, b.burnedFees.Low) +
		digest.HashPair(uint64(b.openOrderCount)<<32|uint64(b.payableCount), uint64(b.nextExpireTime))
	if b.fees != nil {
		hash += digest.HashPair(uint64(b.fees.SaleRatePpm)<<32|uint64(b.fees.BrokerRatePpm), b.fees.Recipient)
	}
	if b.candleCount > 0 {
		last := b.getCandle(b.candleCount - 1)
		hash += digest.HashPair(uint64(last.startTime), uint64(last.volume)) + digest.HashPair(uint64(last.open), uint64(last.high)) +
			digest.HashPair(uint64(last.low), uint64(last.close))
	}
	return digest.HashPair(hash+uint64(b.id.Market()), (digest.ConvertFlag(b.isHalted)<<1|digest.ConvertFlag(b.isChecked))<<32|uint64(b.id.Commodity()))
}

// hashRow hashes what encodeRow writes for the record at index, and is faster.
func (t *rowTracker) hashRow(index uint32) uint64 {
	switch t.kind {
	case orderRow:
		return t.book.hashOrder(index)
	case reportRow:
		return t.book.hashReport(index)
	default:
		return t.book.hashPayable(index)
	}
}

func (b *book) hashOrder(index uint32) uint64 {
	terms := b.getTerms(index)
	hash := digest.HashPair(terms.id, terms.account) + digest.HashPair(uint64(terms.price), uint64(terms.quantity)) +
		digest.HashPair(uint64(terms.expireTime), uint64(terms.side)<<32|uint64(terms.prepaidFee))
	if terms.details != nil {
		hash += digest.HashBytes(terms.details.container, terms.details.metadata)
	}
	return digest.HashPair(hash, b.orders.at(index).sequence)
}

func (b *book) hashReport(index uint32) uint64 {
	r := b.reports.at(index)
	hash := digest.HashPair(digest.HashPair(r.OrderID, b.traders.at(r.trader).account), digest.HashPair(uint64(r.Price), uint64(r.Quantity))) +
		digest.HashPair(digest.HashPair(uint64(r.Fee), uint64(r.RemainingQuantity)), uint64(r.Side)<<1|digest.ConvertFlag(r.IsExpiry))
	if metadata := b.reports.metadata[index]; len(metadata) > 0 {
		hash = digest.HashBytes(hash, metadata)
	}
	return digest.HashPair(hash, r.sequence)
}

func (b *book) hashPayable(index uint32) uint64 {
	t := b.traders.at(index)
	hash := digest.HashPair(digest.HashPair(t.money.High, t.money.Low), digest.HashPair(t.goods.High, t.goods.Low)) +
		digest.HashPair(t.account, uint64(t.markerCount)<<1|digest.ConvertFlag(t.isSetAside))
	for _, owed := range b.getDeliveries(t) {
		hash = digest.HashPair(hash+owed.container, digest.HashPair(owed.goods.High, owed.goods.Low))
	}
	return digest.HashPair(hash, t.sequence)
}

func (b *book) verifyHeader() {
	if uint16(b.hashHeader()) != b.headerChecksum {
		panic(rows.MemoryDamage{Key: appendHeaderKey(nil, b.id)})
	}
}

// writeRow writes the record at index to the checkpoint in progress.
func (t *rowTracker) writeRow(index uint32) {
	b := t.book
	sequence, value := b.encodeRow(b.market.checkpoint.value[:0], t.kind, index)
	if uint16(t.hashRow(index)) != t.checksums.getElements()[index] {
		panic(rows.MemoryDamage{Key: appendRowKey(nil, b.id, t.kind, sequence)})
	}
	b.setRow(t.kind, sequence, value)
}
