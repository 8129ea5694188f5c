package history

import (
	"fmt"
	"slices"
)

// Releases up to 57a4dd7e could store an archived run that lacks the postings from the end of an earlier run up to a later address.
// Merges then moved that gap into larger runs. It always starts with a segment of the catalog, so one search for the first record of
// each segment finds it. The level of a run in the manifest says that it needs no such check. See journal/design/index-repair.md.

const (
	// completeLevel is the lowest level of an archived run that has been checked, or whose writer has checked its inputs.
	completeLevel = 1
	// checkedSegmentsPerStep bounds one step of a check.
	checkedSegmentsPerStep = 16
)

// indexCheck is how far a replica has checked the archived runs below completeLevel.
type indexCheck struct {
	// isComplete has the results, by the ID of the run.
	isComplete map[archivedRunID]bool
	// currentID is the run whose pages before nextPage have no gap.
	currentID archivedRunID
	nextPage  uint64
}

// isKnownComplete reports whether the archived run listed has the postings of all its records. It belongs to Archive.Advance.
func (l *Log) isKnownComplete(listed *run) bool {
	return listed.level >= completeLevel || l.archiveProgress.index.check.isComplete[listed.objects.id]
}

// needsArchivedRun reports whether current searches the archived run listed, or is due to.
func (l *Log) needsArchivedRun(current *version, listed *run) bool {
	return l.isArchiveRedundant() || listed.objects.firstAddress < current.firstLocalAddress
}

// checkIndex does one step of the check of the newest archived run that needs one, and reports whether there was such a run.
func (l *Log) checkIndex(current *version) (hasAdvanced bool, err error) {
	check, view := &l.archiveProgress.index.check, l.newConfirmedView()
	for _, checked := range slices.Backward(current.archived) {
		_, hasResult := check.isComplete[checked.objects.id]
		endPage := checked.endAddress.getPageNumber()
		if hasResult || checked.level >= completeLevel || !l.needsArchivedRun(current, checked) || endPage > view.pageCount {
			continue
		}
		if check.currentID != checked.objects.id {
			check.currentID, check.nextPage = checked.objects.id, checked.objects.firstAddress.getPageNumber()
		}
		isComplete := true
		for count := 0; isComplete && check.nextPage < endPage; count++ {
			if count == checkedSegmentsPerStep {
				return true, nil
			}
			if isComplete, err = check.checkSegment(view, checked); err != nil {
				return count > 0, fmt.Errorf("check an archived run of an earlier release: %w", err)
			}
			l.archive.ProgressCount.Add(1)
		}
		if check.isComplete[checked.objects.id] = isComplete; !isComplete {
			l.updateVersion(func(next *version) { next.incompleteIDs = append(slices.Clip(next.incompleteIDs), checked.objects.id) })
		}
		return true, nil
	}
	return false, nil
}

// checkSegment reports whether checked has the first record from nextPage on, and moves nextPage to the segment after that record.
func (c *indexCheck) checkSegment(view *View, checked *run) (isIndexed bool, err error) {
	index, expected, err := view.findFirstPosting(c.nextPage, checked.endAddress)
	if err != nil {
		return false, err
	}
	if expected.address >= checked.endAddress {
		c.nextPage = checked.endAddress.getPageNumber()
		return true, nil
	}
	if checked.objects == nil {
		pagesPerSegment := view.log.segments.pagesPerSegment
		c.nextPage = (expected.address.getPageNumber()/pagesPerSegment + 1) * pagesPerSegment
		_, err = checked.visitPostings(index, expected, expected.key, func(address recordAddress) bool {
			isIndexed = address == expected.address
			return false
		})
		return isIndexed, err
	}
	found, err := checked.readPostings(index, expected, expected.key, 1, readBlocking)
	if err != nil || !slices.Contains(found, expected) {
		return false, err
	}
	segment, err := checked.findSegment(expected.address.getPageNumber())
	if err == nil {
		c.nextPage = segment.firstPage + segment.pageCount
	}
	return true, err
}

// findFirstPosting returns a posting of the first record from firstPage on that has one in an index that every release has written.
// Its address is at least endAddress if no record before that has one.
func (v *View) findFirstPosting(firstPage uint64, endAddress recordAddress) (_ Index, first posting, _ error) {
	reader, table := v.newPageReader(pageBytes), new(memtable)
	defer reader.release()
	var index Index
	first.address = maxAddress
	for number := firstPage; first.address == maxAddress && makeAddress(number, 0) < endAddress; number++ {
		current, err := reader.readPage(number)
		if err != nil {
			return 0, first, err
		}
		isNeeded := func(recordAddress, *frame) bool { return first.address == maxAddress }
		err = reader.visitEntries(number, current, isNeeded, func(address recordAddress, entry Entry) error {
			record, err := reader.decodeEntry(entry)
			if err != nil {
				return err
			}
			table.addAllPostings(record, address, false)
			for _, index = range []Index{indexRequest, IndexAccount, IndexBook} {
				if postings := table.postings[index]; len(postings) > 0 {
					first = postings[0]
					break
				}
			}
			return nil
		})
		if err != nil {
			return 0, first, err
		}
	}
	return index, first, nil
}

// newConfirmedView returns a view that reads the pages of the last confirmed state, and has no index. It needs no Close, and is safe on any goroutine.
func (l *Log) newConfirmedView() *View {
	confirmed := l.confirmedState.Load()
	view := &View{log: l, pageCount: confirmed.pageCount, buffers: []*pageBuffer{{firstPage: confirmed.getFilePageCount(), data: confirmed.heldPage}}}
	// Open or Sync has made or checked the page. A new log has none.
	view.openPage, _ = decodePage(confirmed.openPage, confirmed.pageCount)
	return view
}

// findIncompleteRun returns the newest run that v searches although it is known to have a gap, or nil.
func (v *version) findIncompleteRun() *run {
	if v.incompleteLocalRun != nil {
		return v.incompleteLocalRun
	}
	for _, listed := range slices.Backward(v.archived) {
		if listed.objects.firstAddress < v.firstLocalAddress && slices.Contains(v.incompleteIDs, listed.objects.id) {
			return listed
		}
	}
	return nil
}

// mayLackRequest reports whether the request key may belong in the gap of a run, whose filters then prove nothing.
func (v *version) mayLackRequest(key uint64) bool {
	return v.incompleteRun != nil && (key >= unorderedRequestBit || key < getFirstFutureKey(v.incompleteRun.maxTimestamp))
}

// checkGap returns an error if the search of key needs the version's incompleteRun. The apply queue gets none: it has to reach the
// same result on all replicas, and to go on to apply the repair.
func (v *View) checkGap(index Index, key uint64, minTimestamp int64) error {
	incomplete := v.version.incompleteRun
	if incomplete == nil || v.waitsForArchive || incomplete.maxTimestamp < minTimestamp || index == indexRequest && !v.version.mayLackRequest(key) {
		return nil
	}
	return newGapError(incomplete)
}

func newGapError(incomplete *run) error {
	return fmt.Errorf("%w: the index of the pages before %d lacks records, because of a fault of an earlier release, and is being rebuilt from the segments",
		ErrArchiveUnavailable, incomplete.endAddress.getPageNumber())
}
