package history

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// preloadedPredecessorCount predecessors are searched in the archive at a time.
const preloadedPredecessorCount = 16

func (p *predecessor) getMinTimestamp() int64 { return p.log.ancestry.minTimestamp }

func (p *predecessor) getMaxTimestamp() int64 { return p.log.tail.openPage.maxTimestamp }

// readPredecessor calls read with a view of source that has the options of v.
func (v *View) readPredecessor(source *predecessor, read func(*View) error) error {
	view := View{readOptions: v.readOptions}
	source.log.initializeView(&view)
	defer view.Close()
	// The version of a closed log has no runs, and would give an incomplete result.
	if source.log.isClosed.Load() {
		return fs.ErrClosed
	}
	return read(&view)
}

// selectPredecessors returns those that isSelected accepts.
func (v *View) selectPredecessors(isSelected func(*predecessor) bool) (selected []*predecessor) {
	for _, listed := range v.log.ancestry.predecessors {
		if isSelected(listed) {
			selected = append(selected, listed)
		}
	}
	return selected
}

// preloadPredecessors reads into the cache, in overlapping reads, what the archived runs of the next sources have of key. It
// acts at every preloadedPredecessorCount-th position from 1 on, since the first source often ends a search. It is a hint, so it
// leaves any error to the search.
func (v *View) preloadPredecessors(sources []*predecessor, position int, index Index, key uint64) {
	if position%preloadedPredecessorCount != 1 || v.waitsForArchive {
		return
	}
	var searches []archivedSearch
	for _, source := range sources[position:min(len(sources), position+preloadedPredecessorCount)] {
		_ = v.readPredecessor(source, func(view *View) error {
			searches = view.appendArchivedSearches(searches, index, posting{key, maxAddress}, 0)
			return nil
		})
	}
	_ = v.readBatches(index, searches)
}

// FindRequest returns the records with a result or a rejection of (actor, requestID), the latest first.
func (v *View) FindRequest(actor uint64, requestID command.RequestID) ([]*meridianv1.TransactionRecord, error) {
	records, err := v.findOwnRequest(actor, requestID)
	sources := v.selectPredecessors(func(listed *predecessor) bool { return listed.opened.slots.Contains(command.AccountSlot(actor)) })
	for position := 0; err == nil && position < len(sources); position++ {
		v.preloadPredecessors(sources, position, indexRequest, makeRequestKey(actor, requestID[:]))
		err = v.readPredecessor(sources[position], func(view *View) error {
			earlier, err := view.findOwnRequest(actor, requestID)
			records = append(records, earlier...)
			return err
		})
	}
	if err != nil {
		return nil, err
	}
	return records, nil
}

// NarrowSlots returns the part of slots, the shard's, for which a result of FindRequest has all effects of its transaction.
func (v *View) NarrowSlots(slots command.SlotRange, record *meridianv1.TransactionRecord) command.SlotRange {
	for _, listed := range v.log.ancestry.predecessors {
		if own := listed.opened.slots; own.Contains(command.AccountSlot(record.Actor)) && record.Timestamp <= listed.getMaxTimestamp() {
			slots = command.SlotRange{First: max(slots.First, own.First), Last: min(slots.Last, own.Last)}
		}
	}
	return slots
}

// FindScanLimit returns a timestamp above after such that the records between the two take about
// sizeBytes, or math.MaxInt64 if the records that follow after take less.
func (v *View) FindScanLimit(after int64, sizeBytes int) (limit int64, err error) {
	limit = math.MaxInt64
	// A log that starts later is not read: the scan ends before it.
	hasStarted := func(minTimestamp int64) bool {
		if minTimestamp-1 > after && minTimestamp != math.MaxInt64 {
			limit = min(limit, minTimestamp-1)
		}
		return minTimestamp-1 <= after
	}
	sources := v.selectPredecessors(func(listed *predecessor) bool {
		return listed.getMaxTimestamp() > after && hasStarted(listed.getMinTimestamp())
	})
	lowerLimit := func(view *View) error {
		own, err := view.findOwnScanLimit(after, sizeBytes/max(1, len(sources)))
		limit = min(limit, own)
		return err
	}
	if hasStarted(v.minTimestamp) {
		err = lowerLimit(v)
	}
	for position := 0; err == nil && position < len(sources); position++ {
		err = v.readPredecessor(sources[position], lowerLimit)
	}
	return limit, err
}

// Scan calls visit, in the append order of each log, for each committed record whose timestamp is above after and at most
// through. A transaction from before a merge has an entry for each shard that it had, in slot order. The entry's body is valid
// only during the call. visit returns the errors of a Decoder.
func (v *View) Scan(after, through int64, visit func(Entry) error) error {
	return v.ScanUntil(after, &through, visit)
}

// ScanUntil is Scan with an end that visit may lower.
func (v *View) ScanUntil(after int64, through *int64, visit func(Entry) error) error {
	sources := v.selectPredecessors(func(listed *predecessor) bool { return listed.getMaxTimestamp() > after })
	slices.SortStableFunc(sources, func(left, right *predecessor) int {
		return cmp.Compare(left.opened.slots.First, right.opened.slots.First)
	})
	for _, source := range sources {
		err := v.readPredecessor(source, func(view *View) error {
			return view.scanOwnRecords(after, through, makeTrimmingVisitor(source.opened.slots, visit))
		})
		if err != nil {
			return err
		}
	}
	return v.scanOwnRecords(after, through, visit)
}

// makeTrimmingVisitor returns a function that calls visit with what belongs to slots of an entry, if anything does.
func makeTrimmingVisitor(slots command.SlotRange, visit func(Entry) error) func(Entry) error {
	var decoder Decoder
	var body []byte
	return func(entry Entry) error {
		decoder.Reset()
		record, err := decoder.Decode(entry)
		if err != nil {
			return err
		}
		effectCount, hadResult := len(record.Effects), record.Result != nil
		if !TrimToSlots(record, slots) {
			return nil
		}
		if len(record.Effects) != effectCount || hadResult != (record.Result != nil) {
			body = AppendBody(body[:0], record)
			entry.Body = body
		}
		return visit(entry)
	}
}

// List returns the newest committed records of selection. With IndexItem, a transaction from before a merge has an entry for
// each shard that it had. Those are adjacent, and count as one toward the limit.
func (v *View) List(selection Selection) (listing Listing, err error) {
	if v.minTimestamp <= selection.Before.Timestamp {
		if listing, err = v.listOwnRecords(selection); err != nil {
			return listing, err
		}
	}
	sources := v.selectPredecessors(selection.mayNeed)
	slices.SortStableFunc(sources, func(left, right *predecessor) int {
		return cmp.Compare(right.getMaxTimestamp(), left.getMaxTimestamp())
	})
	for position, source := range sources {
		end := Position{Timestamp: source.getMaxTimestamp() + 1}
		if listing.Next != nil && listing.Next.Compare(end) >= 0 {
			break
		}
		if selection.MayEndEarly && position > 0 && v.IsPartialResultDue() && end.Compare(selection.Before) < 0 {
			return mergeListings(listing, Listing{Next: &end}, selection.Limit), nil
		}
		if len(selection.Keys) == 0 {
			v.preloadPredecessors(sources, position, selection.Index, selection.Key)
		}
		var earlier Listing
		err = v.readPredecessor(source, func(view *View) (err error) {
			earlier, err = view.listOwnRecords(selection.continueIn(source, listing, end))
			return err
		})
		if selection.mayEndAt(err) && len(listing.Entries) > 0 && listing.Entries[0].Compare(end) >= 0 {
			return mergeListings(listing, Listing{Next: &end}, selection.Limit), nil
		} else if err != nil {
			return Listing{}, err
		}
		listing = mergeListings(listing, earlier, selection.Limit)
	}
	return listing, nil
}

// mayEndAt reports whether a listing may end before the records that err has kept from it.
func (s *Selection) mayEndAt(err error) bool {
	return s.MayEndEarly && len(s.Keys) == 0 && errors.Is(err, ErrArchiveUnavailable) && !errors.Is(err, ErrArchiveReadNeeded)
}

// mayNeed reports whether source may have a record of s. An item's slot does not say where its records are.
func (s *Selection) mayNeed(source *predecessor) bool {
	switch {
	case source.getMaxTimestamp() < s.MinTimestamp || source.getMinTimestamp() > s.Before.Timestamp:
		return false
	case s.Index == IndexAccount:
		return source.opened.slots.Contains(command.AccountSlot(s.Key))
	case s.Index == IndexBook:
		return source.opened.slots.Contains(command.BookSlot(uint32(s.Key)))
	}
	return true
}

// continueIn returns the selection of what source, whose records precede end, can add to later.
func (s *Selection) continueIn(source *predecessor, later Listing, end Position) Selection {
	continued := *s
	if continued.Buffer = nil; later.Next != nil {
		continued.MinTimestamp = max(s.MinTimestamp, later.Next.Timestamp)
	}
	for index, entry := range later.Entries {
		if entry.Compare(end) >= 0 && (index == 0 || later.Entries[index-1].Position != entry.Position) {
			continued.Limit--
		}
	}
	if s.Index == IndexRelatedAccount {
		continued.MaxVerbatimBytes, continued.Accept = 0, func(record *meridianv1.TransactionRecord) bool {
			return source.opened.slots.Contains(command.AccountSlot(record.Actor)) && s.Accept(record)
		}
	}
	return continued
}

// mergeListings returns the entries of up to limit positions, as far as both listings are complete. It drops the second copy of
// a record from before a split.
func mergeListings(first, second Listing, limit int) (merged Listing) {
	if merged.Next = cmp.Or(first.Next, second.Next); second.Next != nil && second.Next.Compare(*merged.Next) > 0 {
		merged.Next = second.Next
	}
	entries := slices.Concat(first.Entries, second.Entries)
	slices.SortFunc(entries, func(left, right Entry) int {
		return cmp.Or(right.Compare(left.Position), bytes.Compare(left.Body, right.Body))
	})
	entries = slices.CompactFunc(entries, func(left, right Entry) bool {
		return left.Position == right.Position && bytes.Equal(left.Body, right.Body)
	})
	sizeBytes := 0
	for index, entry := range entries {
		if merged.Next != nil && entry.Compare(*merged.Next) < 0 {
			break
		}
		merged.Entries, sizeBytes = entries[:index+1], sizeBytes+len(entry.Body)
		if index+1 < len(entries) && entries[index+1].Position == entry.Position {
			continue
		}
		if limit--; limit == 0 || sizeBytes > maxListBytes {
			merged.Next = &entry.Position
			break
		}
	}
	return merged
}
