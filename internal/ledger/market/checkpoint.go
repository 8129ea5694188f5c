package market

import (
	"bytes"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const (
	// checkpointStepRowCount is about a millisecond of work.
	checkpointStepRowCount = 2048
	// rowBytes is the estimated size of a row, with its key.
	rowBytes = 48
)

// checkpointState makes BeginCheckpoint O(1) by copy-on-write at two levels. A book that changed before
// the checkpoint began is captured when the writer reaches it or just before its next change: its
// header and candles are written, and its rowTrackers set their changed rows apart. Each of those rows
// is in turn written when the writer reaches it or just before its next change.
type checkpointState struct {
	// generation counts the calls of BeginCheckpoint, from 1. The changes of the generations below
	// durableGeneration are visible through Config.Rows.
	generation, durableGeneration uint64
	// changedBooks are those of this generation, and unwrittenBooks those of the previous one.
	changedBooks, unwrittenBooks []*book
	writer                       rows.Writer
	key, value                   []byte
	// hasLayoutRow is false until the first checkpoint of a new shard.
	hasLayoutRow bool
}

func (s *checkpointState) writeHeader(b *book) {
	s.key, s.value = appendHeaderKey(s.key[:0], b.id), b.appendHeader(s.value[:0])
	s.writer.Set(s.key, s.value)
}

// BeginCheckpoint implements rows.Checkpointer.
func (m *Market) BeginCheckpoint(writer rows.Writer) {
	state := &m.checkpoint
	if state.generation != state.durableGeneration {
		panic("market: BeginCheckpoint before EndCheckpoint of the previous checkpoint")
	}
	state.generation++
	state.writer, m.dirtyBytes = writer, 0
	m.residency.coldDirtyBytes, m.residency.coldCheckpointBytes = 0, m.residency.coldDirtyBytes
	state.changedBooks, state.unwrittenBooks = state.unwrittenBooks, state.changedBooks
	if !state.hasLayoutRow {
		writer.Set(layoutKey, []byte{layoutVersion})
		state.hasLayoutRow = true
	}
}

// WriteCheckpoint implements rows.Checkpointer.
func (m *Market) WriteCheckpoint() (complete bool) {
	state := &m.checkpoint
	// A book costs about as much as 8 rows before its first order is written.
	for rowBudget := checkpointStepRowCount; len(state.unwrittenBooks) > 0; rowBudget -= 8 {
		last := len(state.unwrittenBooks) - 1
		b := state.unwrittenBooks[last]
		if b.changedGeneration < state.generation {
			b.captureChanges()
		}
		if rowBudget = b.reports.rows.writeRows(b.payableRows.writeRows(b.orderRows.writeRows(rowBudget))); rowBudget <= 0 {
			return false
		}
		state.unwrittenBooks = state.unwrittenBooks[:last]
	}
	state.writer = nil
	return true
}

// EndCheckpoint implements rows.Checkpointer.
func (m *Market) EndCheckpoint() {
	m.checkpoint.durableGeneration, m.residency.coldCheckpointBytes = m.checkpoint.generation, 0
}

// beginChange must precede each change of b.
func (m *Market) beginChange(b *book) {
	if state := &m.checkpoint; b.changedGeneration != state.generation {
		b.captureChanges()
		m.countFirstChange(b)
		b.changedGeneration, b.hasUncapturedChanges = state.generation, true
		state.changedBooks = append(state.changedBooks, b)
	}
}

// captureChanges assigns the book's changes, if it has any, to the checkpoint in progress.
func (b *book) captureChanges() {
	if !b.hasUncapturedChanges {
		return
	}
	b.hasUncapturedChanges, b.dirtyBytes = false, 0
	b.orderRows.capture()
	b.payableRows.capture()
	b.reports.rows.capture()
	state := &b.market.checkpoint
	b.verifyHeader()
	state.writeHeader(b)
	for number := max(b.firstChangedCandle, b.getFirstCandleNumber(command.MaxCandleCount)); number < b.candleCount; number++ {
		b.setRow(candleRow, number%command.MaxCandleCount, b.getCandle(number).append(state.value[:0]))
	}
	b.firstChangedCandle = b.candleCount
}

// encodeRow appends the value of the order, the report or the payable at index to buffer.
func (b *book) encodeRow(buffer []byte, kind rowKind, index uint32) (sequence uint64, value []byte) {
	switch kind {
	case orderRow:
		terms := b.getTerms(index)
		return b.orders.at(index).sequence, terms.append(buffer)
	case reportRow:
		r := b.reports.at(index)
		return r.sequence, b.reports.appendReport(codec.AppendUint(buffer, b.traders.at(r.trader).account), index)
	default:
		t := b.traders.at(index)
		return t.sequence, t.append(buffer, t.account, b.getDeliveries(t))
	}
}

// setRow writes a row. value becomes the scratch buffer of the next one.
func (b *book) setRow(kind rowKind, number uint64, value []byte) {
	state := &b.market.checkpoint
	state.key, state.value = appendRowKey(state.key[:0], b.id, kind, number), value
	state.writer.Set(state.key, value)
}

func (b *book) deleteRow(kind rowKind, number uint64) {
	state := &b.market.checkpoint
	state.key = appendRowKey(state.key[:0], b.id, kind, number)
	state.writer.Delete(state.key)
}

// addContents makes b resident, with empty contents.
func (m *Market) addContents(b *book) {
	b.bookContents = &bookContents{
		openOrderIndexes: newHashIndex(m.memory), traderIndexes: newHashIndex(m.memory), firstChangedCandle: b.candleCount,
		orderRows: rowTracker{book: b, kind: orderRow}, payableRows: rowTracker{book: b, kind: payableRow},
		reports: reportTable{rows: rowTracker{book: b, kind: reportRow}},
	}
	b.expiries.orders, b.expiries.memory = &b.orders, m.memory
	m.residentBooks = append(m.residentBooks, b)
}

// loadContents reads the rows of b. Only Open loads a book with payables, and it sorts the queues afterwards.
func (m *Market) loadContents(b *book) error {
	m.addContents(b)
	err := scanContents(m.config.Rows, &b.bookHeader, contentsVisitor{
		visitOrder: func(sequence uint64, terms orderTerms) { b.orderRows.markLoaded(b.insertOrder(&terms, sequence)) },
		visitPayable: func(sequence, account uint64, stored payable, deliveries []delivery) {
			index := b.findOrAddTrader(account)
			t := b.traders.at(index)
			t.sequence, t.payable = sequence, stored
			b.setDeliveries(t, deliveries)
			b.payableRows.markLoaded(index)
			b.appendToQueue(index)
		},
		visitReport: func(sequence, account uint64, stored command.OrderReport, metadata []byte) {
			b.reports.rows.markLoaded(b.insertReport(report{OrderReport: stored, sequence: sequence, trader: b.findOrAddTrader(account)}, bytes.Clone(metadata)))
		},
		visitCandle: func(stored candle) { b.candles.addElement(m.memory, stored) },
	})
	m.updateResidentBytes(b)
	m.residency.loadedBytes += b.residentBytes
	return err
}
