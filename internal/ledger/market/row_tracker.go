package market

import "math/bits"

// rowBits holds four bits for each of 64 consecutive records of a pool.
type rowBits struct {
	// changed: the record's row must go into the next checkpoint.
	changed uint64
	// unwritten: the row belongs to the checkpoint in progress and is not yet written.
	unwritten uint64
	// stored: an earlier checkpoint, or the one in progress, has the row.
	stored uint64
	// open: the change in progress has changed the record.
	open uint64
}

// rowTracker knows which records of a pool differ from their rows. A row's key holds a sequence number
// that is never reused, so a checkpoint never both deletes and sets one key, and a record that is
// created and deleted between two checkpoints leaves no trace.
type rowTracker struct {
	words vector[rowBits]
	// checksums is valid for the changed and the unwritten records: see changeDigest.
	checksums vector[uint16]
	// nextWord is the first element of words that may have an unwritten bit.
	nextWord int
	// deleted and unwrittenDeleted hold the sequence numbers of the rows that the next checkpoint, and
	// the one in progress, must delete.
	deleted, unwrittenDeleted vector[uint64]
	changedCount              int

	book *book
	kind rowKind
}

// prepareChange writes the record at index if the checkpoint in progress still needs its present value.
func (t *rowTracker) prepareChange(index uint32) (word *rowBits, bit uint64) {
	for int(index/64) >= int(t.words.length) {
		t.words.addElement(t.book.market.memory, rowBits{})
	}
	word, bit = &t.words.getElements()[index/64], 1<<(index%64)
	if word.unwritten&bit != 0 {
		word.unwritten &^= bit
		t.writeRow(index)
	}
	return word, bit
}

// markChanged must precede each change of the record at index.
func (t *rowTracker) markChanged(index uint32) {
	word, bit := t.prepareChange(index)
	if word.changed&bit == 0 {
		word.changed |= bit
		t.changedCount++
	}
	changes := &t.book.market.changes
	word.open, changes.openRows = word.open|bit, append(changes.openRows, openRow{t, index})
}

// markDeleted must precede the deletion of the record at index, or the change of its sequence number.
func (t *rowTracker) markDeleted(index uint32, sequence uint64) {
	word, bit := t.prepareChange(index)
	if word.open &^= bit; word.changed&bit != 0 {
		word.changed &^= bit
		t.changedCount--
	}
	if word.stored&bit != 0 {
		word.stored &^= bit
		t.deleted.addElement(t.book.market.memory, sequence)
	}
}

// markLoaded records that the record at index was read from its row.
func (t *rowTracker) markLoaded(index uint32) {
	word, bit := t.prepareChange(index)
	word.stored |= bit
}

func (t *rowTracker) countDirtyRows() int { return t.changedCount + int(t.deleted.length) }

// capture assigns the changes so far to the checkpoint in progress.
func (t *rowTracker) capture() {
	for index := range t.words.getElements() {
		word := &t.words.getElements()[index]
		word.changed, word.unwritten, word.stored = 0, word.changed, word.stored|word.changed
	}
	t.deleted, t.unwrittenDeleted = t.unwrittenDeleted, t.deleted
	t.deleted.length = 0
	t.nextWord, t.changedCount = 0, 0
}

// writeRows writes about rowBudget captured changes, and returns the rest of the budget. If that is
// positive, all are written.
func (t *rowTracker) writeRows(rowBudget int) int {
	for ; rowBudget > 0 && int(t.unwrittenDeleted.length) > 0; rowBudget-- {
		t.book.deleteRow(t.kind, t.unwrittenDeleted.removeLastElement())
	}
	for ; rowBudget > 0 && t.nextWord < int(t.words.length); t.nextWord++ {
		for word := &t.words.getElements()[t.nextWord]; word.unwritten != 0; word.unwritten &= word.unwritten - 1 {
			t.writeRow(uint32(t.nextWord*64 + bits.TrailingZeros64(word.unwritten)))
			rowBudget--
		}
	}
	return rowBudget
}

func (t *rowTracker) release() {
	t.words.release()
	t.checksums.release()
	t.deleted.release()
	t.unwrittenDeleted.release()
}
