package market

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxSettlementReportCount bounds the reports of one settlement. It equals the bound of its closed orders.
const maxSettlementReportCount = command.MaxOperationCount

// report is an element of a trader's list of the fills and expiries that its account's history lacks. It fills one cache line.
//
// Like a payable, the last report may grow while a settlement is in flight, and the settlement subtracts what it carried.
// So the list of an account whose shard is unavailable grows with its orders, and not with their fills.
type report struct {
	command.OrderReport
	sequence     uint64
	trader, next uint32
}

// reportTable holds the reports of a book.
type reportTable struct {
	pool[report]
	rows rowTracker
	// metadata is keyed by index, and nil until its first entry.
	metadata map[uint32][]byte
}

// reportOrder records a fill of terms.quantity or an expiry for the trader at traderIndex, whose payable is queued.
func (b *book) reportOrder(traderIndex uint32, terms *orderTerms, added command.OrderReport) {
	if b.market.entryVersion < command.EntryVersion5 {
		return
	}
	added.OrderID, added.Side, added.Price, added.Quantity = terms.id, terms.side, terms.price, terms.quantity
	if lastIndex := b.traders.at(traderIndex).reports.last; lastIndex != noIndex && !added.IsExpiry {
		if last := b.reports.at(lastIndex); last.OrderID == added.OrderID && last.Price == added.Price {
			b.reports.rows.markChanged(lastIndex)
			last.Quantity, last.Fee, last.RemainingQuantity = last.Quantity+added.Quantity, last.Fee+added.Fee, added.RemainingQuantity
			return
		}
	}
	var metadata []byte
	if terms.details != nil {
		metadata = terms.details.metadata
	}
	b.reports.rows.markChanged(b.insertReport(report{OrderReport: added, sequence: b.takeSequence(), trader: traderIndex}, metadata))
}

// insertReport adds a report at the end of its trader's list, and returns its index. It keeps metadata.
func (b *book) insertReport(added report, metadata []byte) uint32 {
	index, list := b.reports.allocate(b.market.memory), &b.traders.at(added.trader).reports
	if *b.reports.at(index) = added; list.last == noIndex {
		list.first = index
	} else {
		b.reports.at(list.last).next = index
	}
	if list.last = index; len(metadata) > 0 {
		if b.reports.metadata == nil {
			b.reports.metadata = map[uint32][]byte{}
		}
		b.reports.metadata[index] = metadata
	}
	return index
}

func (t *reportTable) appendReport(buffer []byte, index uint32) []byte {
	return t.at(index).Append(buffer, t.metadata[index])
}

// reportEncoder encodes the reports of one settlement.
type reportEncoder struct {
	buffer []byte
	count  int
}

// encodeReports returns the reports of t. It returns false if they exceed the room that those of other traders have
// left. A trader with more reports than any settlement holds gets its oldest.
func (e *reportEncoder) encodeReports(b *book, t *trader) (encoded []byte, fits bool) {
	if t.reports.first == noIndex {
		return nil, true
	}
	start, isFirst, index := len(e.buffer), e.count == 0, t.reports.first
	for ; index != noIndex && e.count < maxSettlementReportCount; index = b.reports.at(index).next {
		e.buffer = b.reports.appendReport(e.buffer, index)
		e.count++
	}
	return e.buffer[start:len(e.buffer):len(e.buffer)], index == noIndex || isFirst
}

// settleReports subtracts from the list of t the result of encodeReports that a committed settlement carried.
func (b *book) settleReports(t *trader, encoded []byte) {
	for reader := codec.NewReader(encoded); reader.Len() > 0; {
		settled, _ := command.ReadOrderReport(&reader)
		index := t.reports.first
		if index == noIndex || b.reports.at(index).OrderID != settled.OrderID {
			panic(fmt.Sprintf("market: settlement of a report of order %d, which is not the first of account %d in the book of %v", settled.OrderID, t.account, b.id))
		}
		first := b.reports.at(index)
		if first.Quantity > settled.Quantity {
			b.reports.rows.markChanged(index)
			first.Quantity, first.Fee = first.Quantity-settled.Quantity, first.Fee-settled.Fee
			continue
		}
		b.reports.rows.markDeleted(index, first.sequence)
		if t.reports.first = first.next; first.next == noIndex {
			t.reports.last = noIndex
		}
		delete(b.reports.metadata, index)
		b.reports.release(b.market.memory, index)
	}
}
