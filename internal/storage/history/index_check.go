package history

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

// Releases up to 57a4dd7e could store an archived run that lacks the postings from the end of an earlier run up to a later address.
// Merges then moved that gap into larger runs. It always starts with a segment of the catalog, so one search for the first record of
// each segment finds it. The level of a run in the manifest says that it needs no such check. No search trusts a run before that
// or before this Log's own check, so a result that is lost at an Open causes no wrong answer. See journal/design/index-repair.md.

const (
	// completeLevel is the lowest level of an archived run that has been checked, or whose writer has checked its inputs.
	completeLevel = 1
	// checkedSegmentsPerStep bounds one step of a check, unless Archive.MaxConcurrentCallCount is higher.
	checkedSegmentsPerStep = 16
	// currentRequestTolerance is how far the time of a UUIDv7 may be from the wall time, if it is to count as new beside a gap. It
	// covers the retries of a call and a client's clock error.
	currentRequestTolerance = time.Minute
)

// isKnownComplete reports whether the archived run listed has the postings of all its records.
func (v *version) isKnownComplete(listed *run) bool {
	return listed.level >= completeLevel || v.checkResults[listed.objects.id]
}

// hasKnownGap reports whether the archived run listed has failed its check.
func (v *version) hasKnownGap(listed *run) bool {
	isComplete, hasResult := v.checkResults[listed.objects.id]
	return hasResult && !isComplete
}

// mayHaveHadGap reports whether an earlier release may have fetched a gap from the pages of the archived run listed. A level above
// completeLevel is that of a repair, and the runs that replace it keep such a level.
func (v *version) mayHaveHadGap(listed *run) bool {
	return listed.level > completeLevel || !v.isKnownComplete(listed)
}

// needsArchivedRun reports whether current searches the archived run listed, or is due to.
func (l *Log) needsArchivedRun(current *version, listed *run) bool {
	return l.isArchiveRedundant() || listed.objects.firstAddress < current.firstLocalAddress
}

// checkIndexes is the part of advanceArchive that only reads the store. Searches wait for it, so it also runs on an unverified store.
func (l *Log) checkIndexes() (hasAdvanced bool, err error) {
	hasAdvanced, err = l.runWithVersion(l.checkIndex)
	hasCheckedFetched, fetchedError := l.runWithVersion(l.advanceFetchedIndexCheck)
	return hasAdvanced || hasCheckedFetched, errors.Join(err, fetchedError)
}

// checkIndex does one step of the check of one archived run, and reports whether it has. The runs that searches wait for are the
// oldest, so those come first. A run that is damaged holds back no other.
func (l *Log) checkIndex(current *version) (hasAdvanced bool, err error) {
	archiver, view := &l.archiveProgress.index, l.newConfirmedView()
	for _, checked := range current.archived {
		id, endPage := checked.objects.id, checked.endAddress.getPageNumber()
		if current.isKnownComplete(checked) || current.hasKnownGap(checked) || !l.needsArchivedRun(current, checked) {
			continue
		}
		if endPage > view.pageCount {
			if checked.objects.firstAddress < current.firstLocalAddress {
				l.requestCheckpoint()
			}
			continue
		}
		nextPage, isComplete, checkError := view.checkSegments(checked, max(archiver.nextCheckedPages[id], checked.objects.firstAddress.getPageNumber()), checked.endAddress)
		if checkError != nil {
			if err = cmp.Or(err, fmt.Errorf("check an archived run of an earlier release: %w", checkError)); !isObjectFault(checkError) {
				return false, err
			}
			if _, isRunDamaged := archiver.failedReads.Load(id); isRunDamaged && archiver.damaged == nil && l.hasLocalFilesFrom(current, checked.objects.firstAddress) {
				archiver.damaged = checked.objects.archivedRun
			}
			continue
		}
		if archiver.nextCheckedPages[id] = nextPage; !isComplete || nextPage == endPage {
			delete(archiver.nextCheckedPages, id)
			l.updateVersion(func(next *version) {
				results := map[archivedRunID]bool{id: isComplete}
				maps.Copy(results, next.checkResults)
				next.checkResults = results
			})
		}
		return true, err
	}
	return false, err
}

// checkSegments checks a batch of segments from firstPage on concurrently. isComplete says that checked has no gap that starts
// from there to nextPage, which is at most the first page that has no address below endAddress.
func (v *View) checkSegments(checked *run, firstPage uint64, endAddress recordAddress) (nextPage uint64, isComplete bool, err error) {
	archive, pagesPerSegment := cmp.Or(v.log.archive, new(Archive)), v.log.segments.pagesPerSegment
	firstSegment, endPage := firstPage/pagesPerSegment, (endAddress-1).getPageNumber()+1
	segmentCount := min(uint64(max(checkedSegmentsPerStep, archive.MaxConcurrentCallCount)), (endPage-1)/pagesPerSegment+1-firstSegment)
	var hasGap atomic.Bool
	err = archive.runConcurrently(int(segmentCount), func(index int) error {
		startPage := (firstSegment + uint64(index)) * pagesPerSegment
		isIndexed, err := v.checkSegment(checked, max(firstPage, startPage), min(endAddress, makeAddress(startPage+pagesPerSegment, 0)))
		hasGap.CompareAndSwap(false, err == nil && !isIndexed)
		archive.ProgressCount.Add(1)
		return err
	})
	if hasGap.Load() {
		return firstPage, false, nil
	}
	return min(endPage, (firstSegment+segmentCount)*pagesPerSegment), err == nil, err
}

// checkSegment reports whether checked has the first record from firstPage on. An archived run must also have that of each later
// segment of its catalog, which may have another size. It ignores the records from endAddress on.
func (v *View) checkSegment(checked *run, firstPage uint64, endAddress recordAddress) (isIndexed bool, err error) {
	for {
		index, expected, err := v.findFirstPosting(firstPage, endAddress)
		if err != nil || expected.address >= endAddress {
			return err == nil, err
		}
		if checked.objects == nil {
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
		if err != nil {
			return false, err
		}
		firstPage = segment.firstPage + segment.pageCount
	}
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
	view.isMaintenance = true
	// Open or Sync has made or checked the page. A new log has none.
	view.openPage, _ = decodePage(confirmed.openPage, confirmed.pageCount)
	return view
}

// findIncompleteRun returns the newest run that v searches although it has or may have a gap, or nil.
func (v *version) findIncompleteRun() *run {
	if v.incompleteLocalRun != nil {
		return v.incompleteLocalRun
	}
	if v.uncheckedLocalRun != nil && v.mayHaveFetchedGap(v.uncheckedLocalRun) {
		return v.uncheckedLocalRun
	}
	for _, listed := range slices.Backward(v.archived) {
		if listed.objects.firstAddress < v.firstLocalAddress && !v.isKnownComplete(listed) {
			return listed
		}
	}
	return nil
}

// mayHaveFetchedGap reports whether the local run first, which starts at address 0, may be the copy of an archived gap.
func (v *version) mayHaveFetchedGap(first *run) bool {
	return slices.ContainsFunc(v.archived, func(listed *run) bool {
		return listed.objects.firstAddress < first.endAddress && v.mayHaveHadGap(listed)
	})
}

// mayLackRequest reports whether the request key may belong in the gap of a run, whose filters then prove nothing. A gap can have
// a UUIDv7 of any time, from a wrong clock or a raw hash. But a refusal of those from about the wall time now would stop the shard.
func (v *version) mayLackRequest(key uint64, now int64) bool {
	if v.incompleteRun == nil {
		return false
	}
	isCurrent := getFirstFutureKey(now-int64(currentRequestTolerance)) <= key && key < getFirstFutureKey(now+int64(currentRequestTolerance))
	return !isCurrent || key < getFirstFutureKey(v.incompleteRun.maxTimestamp)
}

// checkGap returns an error if the search of key needs the version's incompleteRun. The apply queue gets none: it has to reach the
// same result on all replicas, and to go on to apply the repair.
func (v *View) checkGap(index Index, key uint64, minTimestamp int64) error {
	incomplete := v.version.incompleteRun
	if incomplete == nil || v.waitsForArchive || incomplete.maxTimestamp < minTimestamp || index == indexRequest && !v.version.mayLackRequest(key, v.log.runtime.WallTime()) {
		return nil
	}
	return v.version.newIncompleteRunError()
}

// newIncompleteRunError needs an incompleteRun.
func (v *version) newIncompleteRunError() error {
	if incomplete := v.incompleteRun; incomplete == v.incompleteLocalRun || incomplete.objects != nil && v.hasKnownGap(incomplete) {
		return newGapError(incomplete)
	}
	return fmt.Errorf("%w: the index of the pages before %d may be from an earlier release, and cannot be used until its check has finished",
		ErrArchiveUnavailable, v.incompleteRun.endAddress.getPageNumber())
}

func newGapError(incomplete *run) error {
	return fmt.Errorf("%w: the index of the pages before %d lacks records, because of a fault of an earlier release, and is being rebuilt from the segments",
		ErrArchiveUnavailable, incomplete.endAddress.getPageNumber())
}
