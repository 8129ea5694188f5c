package history

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The bounds of one call of List, after which it returns a short page.
const (
	maxExaminedCount = 20_000
	maxListBytes     = 512 << 10
)

const (
	// maxReadAheadCount bounds the records whose pages List requests from the disk at once.
	maxReadAheadCount = 64
	// extraArchivedPageCount more pages than the listing needs are read from the archive at once, since it has to pass over
	// the records after Selection.Before, and to see one that is older than its last. Each further batch costs a round trip.
	extraArchivedPageCount = 14
	// minDiskReadDuration separates a read of the disk from one of the page cache.
	minDiskReadDuration = 60 * time.Microsecond
)

// Selection describes the records that List returns.
type Selection struct {
	Index Index
	Key   uint64
	// Keys, if it is not empty, replaces Key, and selects the records that have any of them.
	Keys []uint64
	// Before and MinTimestamp bound the records' positions. MaxPosition and 0 mean no bound.
	Before       Position
	MinTimestamp int64
	// Limit is at least 1.
	Limit int
	// MayEndEarly allows a short or empty listing with Next, once View.IsPartialResultDue, and a short one if the archive fails.
	MayEndEarly bool
	// Accept reports whether record is selected, and may change what is returned of it.
	Accept func(record *meridianv1.TransactionRecord) bool
	// MaxVerbatimBytes is the length up to which a body is returned as it is stored, without a call of Accept.
	MaxVerbatimBytes int
	// Buffer, if it is not nil, holds the listing's entries until its next use.
	Buffer *EntryBuffer
}

// EntryBuffer is reusable memory for entries and their bodies.
type EntryBuffer struct {
	Entries []Entry
	Bodies  []byte
}

// Listing is the result of List.
type Listing struct {
	// Entries is in descending order of position.
	Entries []Entry
	// Next is the Before of the next call, or nil if no record is left.
	Next *Position
}

// lister holds the progress of one call of List.
//
// An index gives addresses in descending order, which is only roughly the order of positions. The lister
// therefore keeps the best entries so far, and stops at the first page whose maxTimestamp shows that
// neither it nor an earlier page has a better one.
type lister struct {
	Selection
	reader        *pageReader
	listing       Listing
	bodies        []byte
	examinedCount int
	// pending holds addresses that are not examined yet, and that the listing needs if all are accepted.
	pending []recordAddress
	// archivedPageCount is the number of dropped pages in pending.
	archivedPageCount int
	err               error
}

// listOwnRecords is List without the predecessors.
func (v *View) listOwnRecords(selection Selection) (Listing, error) {
	bound, err := v.findAddressBound(selection.Before.Timestamp)
	if err != nil {
		return Listing{}, v.log.reportReadError(err)
	}
	state := lister{Selection: selection, reader: v.newPageReader(pageBytes), pending: make([]recordAddress, 0, min(selection.Limit, maxReadAheadCount))}
	defer state.reader.release()
	firstLocalPage := v.log.getFirstLocalPage()
	if buffer := selection.Buffer; buffer != nil {
		clear(buffer.Entries)
		state.listing.Entries, state.bodies = buffer.Entries[:0], buffer.Bodies[:0]
		defer func() { buffer.Entries, buffer.Bodies = state.listing.Entries, state.bodies }()
	}
	if len(selection.Keys) > 0 {
		err = v.visitKeys(selection.Index, selection.Keys, bound, &state.MinTimestamp, state.addAddress)
	} else {
		err = v.visitKey(selection.Index, posting{selection.Key, bound}, &state.MinTimestamp, state.addAddress)
	}
	if err == nil {
		state.examinePending()
		err = state.err
	}
	if selection.mayEndAt(err) && state.endAtArchive(firstLocalPage) {
		err = nil
	}
	if entries := state.listing.Entries; len(entries) == state.Limit {
		state.listing.Next = &entries[len(entries)-1].Position
	}
	return state.listing, v.log.reportReadError(err)
}

// endAtArchive follows a failed read of the archive. It limits the listing to the records that are later than all dropped
// ones and all that only an archived or a refused run indexes, and reports whether it has any. firstLocalPage is from the start of the search.
func (l *lister) endAtArchive(firstLocalPage uint64) bool {
	// The pending addresses are all local, or all dropped.
	if l.err = nil; l.archivedPageCount == 0 {
		l.examinePending()
	}
	view := l.reader.view
	indexedAddress := view.version.firstLocalAddress
	if incomplete := view.version.incompleteRun; incomplete != nil && incomplete.objects == nil {
		indexedAddress = incomplete.endAddress
	}
	boundary, err := l.reader.readPage(max(firstLocalPage, view.log.getFirstLocalPage(), indexedAddress.getPageNumber()))
	if l.err != nil || err != nil {
		return false
	}
	l.endAfter(boundary.maxTimestamp)
	return len(l.listing.Entries) > 0
}

// endAfter keeps only the records after timestamp, which are known to be complete, and leaves the others to the next call.
func (l *lister) endAfter(timestamp int64) {
	if next := l.listing.Next; next != nil && next.Timestamp > timestamp {
		// An earlier end has left later records unexamined.
		return
	}
	l.listing.Entries = slices.DeleteFunc(l.listing.Entries, func(entry Entry) bool { return entry.Timestamp <= timestamp })
	l.listing.Next = &Position{Timestamp: timestamp + 1}
}

// addAddress reports whether the search has to go on.
func (l *lister) addAddress(address recordAddress) bool {
	isArchived := address.getPageNumber() < l.reader.view.log.getFirstLocalPage()
	if isArchived && l.archivedPageCount == 0 && !l.examinePending() {
		return false
	}
	if isArchived && (len(l.pending) == 0 || l.pending[len(l.pending)-1].getPageNumber() != address.getPageNumber()) {
		l.archivedPageCount++
	}
	l.pending = append(l.pending, address)
	neededCount := min(l.Limit-len(l.listing.Entries), maxReadAheadCount)
	// A complete listing usually ends at the next address, and must not depend on more of the archive than that.
	if isArchived && neededCount > 0 {
		return l.archivedPageCount < neededCount+extraArchivedPageCount || l.examinePending()
	}
	return len(l.pending) < neededCount || l.examinePending()
}

// examinePending reports whether the search has to go on. A player's records are in different pages, and once one
// of them is not cached, the older ones are not either. Their reads then overlap instead of taking turns.
func (l *lister) examinePending() bool {
	log, addresses, isPrefetched := l.reader.view.log, l.pending, false
	hasArchivedPages := l.archivedPageCount > 0
	if l.pending, l.archivedPageCount = l.pending[:0], 0; hasArchivedPages {
		if isPrefetched, l.err = true, l.reader.preloadArchivedPages(addresses); l.err != nil {
			return false
		}
	}
	for index, address := range addresses {
		startTime := log.runtime.MonotonicTime()
		if !l.examineRecord(address) {
			return false
		}
		if !isPrefetched && log.runtime.MonotonicTime()-startTime > minDiskReadDuration {
			isPrefetched = true
			for _, older := range addresses[index+1:] {
				l.reader.prefetchPage(older.getPageNumber())
			}
		}
	}
	return true
}

// examineRecord reports whether the search has to go on.
func (l *lister) examineRecord(address recordAddress) bool {
	var current page
	if current, l.err = l.reader.readPage(address.getPageNumber()); l.err != nil || current.maxTimestamp < l.MinTimestamp {
		return false
	}
	l.examinedCount++
	if isDue := l.examinedCount > maxExaminedCount || l.MayEndEarly && l.reader.view.IsPartialResultDue(); isDue && current.maxTimestamp+1 < l.Before.Timestamp {
		l.endAfter(current.maxTimestamp)
		return false
	}
	if current.minTimestamp > l.Before.Timestamp {
		return true
	}
	var entry Entry
	if entry, l.err = l.reader.readEntry(address, current); l.err != nil || entry.Timestamp < l.MinTimestamp || entry.Compare(l.Before) >= 0 {
		return l.err == nil
	}
	if len(entry.Body) <= l.MaxVerbatimBytes {
		l.addEntry(entry.Position, append(l.bodies, entry.Body...))
		return true
	}
	var record *meridianv1.TransactionRecord
	if record, l.err = l.reader.decodeEntry(entry); l.err == nil && l.Accept(record) {
		l.addEntry(entry.Position, AppendBody(l.bodies, record))
	}
	return l.err == nil
}

// addEntry adds the entry at position. bodies is l.bodies followed by its body.
func (l *lister) addEntry(position Position, bodies []byte) {
	added, entries := Entry{position, bodies[len(l.bodies):]}, l.listing.Entries
	l.bodies = bodies
	index := len(entries)
	for index > 0 && entries[index-1].Compare(added.Position) < 0 {
		index--
	}
	entries = slices.Insert(entries, index, added)
	if len(l.bodies) > maxListBytes {
		l.Limit = min(l.Limit, len(entries))
	}
	if len(entries) >= l.Limit {
		entries = entries[:l.Limit]
		l.MinTimestamp = entries[l.Limit-1].Timestamp
	}
	l.listing.Entries = entries
}
