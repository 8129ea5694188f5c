package history

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// archivedBatchLength postings of a key are read from an archived run at a time.
const archivedBatchLength = 256

// errSegmentDropped is the error of a local read of a segment that is only in the archive.
var errSegmentDropped = errors.New("the segment is only in the archive")

// readArchive calls read for each index below count with readCached, and again with readBlocking where that returned
// errNotCached. The blocking calls overlap, so that a query's time depends on the depth of its search and not on its width.
func (v *View) readArchive(count int, read func(index int, mode readMode) error) error {
	var missed []int
	for index := range count {
		if err := read(index, readCached); errors.Is(err, errNotCached) {
			missed = append(missed, index)
		} else if err != nil {
			return err
		}
	}
	switch {
	case len(missed) == 0:
		return nil
	case v.IsLocalOnly:
		return ErrArchiveReadNeeded
	case v.hasPassed(v.deadline):
		return ErrDeadlineExceeded
	case v.log.archive == nil:
		return fmt.Errorf("%w: a part of the history is only in the archive, and this node has no --archive", ErrArchiveUnavailable)
	}
	runReads := v.log.archive.runReads
	if v.isMaintenance {
		runReads = v.log.archive.runConcurrently
	}
	for {
		err := runReads(len(missed), func(index int) error { return read(missed[index], readBlocking) })
		if v.treatsDamagedObjectAsCorrupt && errors.Is(err, errDamagedObject) {
			return fmt.Errorf("the local file is missing, and %s: %w", err.Error(), platform.ErrCorrupt)
		}
		if !v.waitsForArchive || !v.log.waitForArchive(err) {
			return err
		}
	}
}

// readPostings returns up to maxCount postings of an archived run, from the first that is not before from, up to maxKey.
func (r *run) readPostings(index Index, from posting, maxKey uint64, maxCount int, mode readMode) (postings []posting, err error) {
	searched := &r.trees[index]
	if searched.firstNode >= searched.endNode {
		return nil, nil
	}
	// The nodes after a leaf are its next siblings, and the branches that end with it.
	number, err := r.findLeaf(index, from, mode)
	for ; err == nil && number < searched.endNode; number++ {
		leaf := runIterator{run: r}
		if leaf.unread, err = r.readCachedNode(number, mode); err != nil {
			break
		}
		for leaf.readNext() {
			if leaf.current.key > maxKey {
				return postings, nil
			}
			if !leaf.current.isBefore(from) {
				if postings = append(postings, leaf.current); len(postings) == maxCount {
					return postings, nil
				}
			}
		}
		err = leaf.err
	}
	return postings, err
}

// archivedSearch is the search of one key in one archived run. postings is its last batch.
type archivedSearch struct {
	run      *run
	from     posting
	postings []posting
	// needsFilter is true for an unordered request key that no local copy of the run's filter has passed.
	needsFilter bool
}

// appendArchivedSearches appends a search for each archived run, the newest first, that may have an address of from.key up to
// from.address which no local run covers, and a committed record at or after minTimestamp.
func (v *View) appendArchivedSearches(searches []archivedSearch, index Index, from posting, minTimestamp int64) []archivedSearch {
	if v.version.firstLocalAddress <= v.minAddress {
		return searches
	}
	from.address = min(from.address, v.version.firstLocalAddress-1)
	for _, searched := range slices.Backward(v.version.archived) {
		if searched.maxTimestamp < minTimestamp || searched.objects.firstAddress > from.address || !searched.mayContain(index, from.key, from.key) {
			continue
		}
		isPossible, isChecked := true, true
		if index == indexRequest && from.key >= unorderedRequestBit {
			isPossible, isChecked = v.version.checkFilterCopy(searched, from.key, readBlocking)
		}
		if isPossible {
			searches = append(searches, archivedSearch{run: searched, from: from, needsFilter: !isChecked})
		}
	}
	return searches
}

// readBatches reads the next batch of each search.
func (v *View) readBatches(index Index, searches []archivedSearch) error {
	return v.readArchive(len(searches), func(position int, mode readMode) (err error) {
		search := &searches[position]
		if search.needsFilter {
			if isPossible, err := search.run.mayContainUnordered(search.from.key, mode); !isPossible || err != nil {
				return err
			}
		}
		search.postings, err = search.run.readPostings(index, search.from, search.from.key, archivedBatchLength, mode)
		return err
	})
}

// visitArchivedKey is visitKey for the addresses that only the archived runs cover.
func (v *View) visitArchivedKey(index Index, from posting, minTimestamp *int64, visit func(recordAddress) bool) error {
	if err := v.checkGap(index, from.key, *minTimestamp); err != nil {
		return err
	}
	searches := v.appendArchivedSearches(nil, index, from, *minTimestamp)
	err := v.readBatches(index, searches)
	for err == nil && len(searches) > 0 && searches[0].run.maxTimestamp >= *minTimestamp {
		search := &searches[0]
		for _, found := range search.postings {
			if !visit(found.address) || found.address == 0 {
				return nil
			}
			search.from.address = found.address - 1
		}
		if len(search.postings) < archivedBatchLength {
			searches = searches[1:]
		} else {
			err = v.readBatches(index, searches[:1])
		}
	}
	return err
}

// preloadArchivedKeys reads into the cache, in overlapping reads, what visitArchivedKey first needs for each of keys.
func (v *View) preloadArchivedKeys(index Index, keys []uint64, bound recordAddress, minTimestamp int64) error {
	var searches []archivedSearch
	for _, key := range keys {
		searches = v.appendArchivedSearches(searches, index, posting{key, bound}, minTimestamp)
	}
	return v.readBatches(index, searches)
}

// visitArchivedLateRecords calls visit for at least the addresses from first on that only the archived runs cover, and that
// have a key from minKey to maxKey in indexLate.
func (v *View) visitArchivedLateRecords(first recordAddress, minKey, maxKey uint64, visit func(recordAddress) bool) error {
	if incomplete := v.version.incompleteRun; incomplete != nil && first < incomplete.endAddress {
		return v.version.newIncompleteRunError()
	}
	var searches []archivedSearch
	for _, searched := range v.version.archived {
		if max(first, searched.objects.firstAddress) < min(searched.endAddress, v.version.firstLocalAddress) && searched.mayContain(indexLate, minKey, maxKey) {
			searches = append(searches, archivedSearch{run: searched})
		}
	}
	err := v.readArchive(len(searches), func(position int, mode readMode) (err error) {
		searches[position].postings, err = searches[position].run.readPostings(indexLate, posting{minKey, maxAddress}, maxKey, -1, mode)
		return err
	})
	for _, search := range searches {
		for _, found := range search.postings {
			if found.address < v.version.firstLocalAddress {
				visit(found.address)
			}
		}
	}
	return err
}

// pageRange is a buffer for the pages from firstPage on.
type pageRange struct {
	firstPage uint64
	pages     []byte
}

// readArchivedPages fills ranges with verified pages of dropped segments.
func (v *View) readArchivedPages(ranges ...pageRange) error {
	return v.readArchive(len(ranges), func(index int, mode readMode) error {
		if mode == readCached {
			return errNotCached
		}
		return v.log.readArchivedPages(ranges[index], v.log.findArchivedSegment)
	})
}

func (l *Log) readArchivedPages(unread pageRange, findSegment func(page uint64) (archivedSegment, error)) error {
	for len(unread.pages) > 0 {
		segment, err := findSegment(unread.firstPage)
		if err != nil {
			return err
		}
		pageCount := min(uint64(len(unread.pages)/pageBytes), segment.firstPage+segment.pageCount-unread.firstPage)
		if err := l.archive.readPages(segment, unread.pages[:pageCount*pageBytes], unread.firstPage); err != nil {
			return err
		}
		unread = pageRange{unread.firstPage + pageCount, unread.pages[pageCount*pageBytes:]}
	}
	return nil
}

// findArchivedSegment returns the object with the page, by the receipt of its segment or else by the catalog.
func (l *Log) findArchivedSegment(page uint64) (archivedSegment, error) {
	number, firstReceipt := page/l.segments.pagesPerSegment, &l.archiveProgress.firstReceipt
	if number >= firstReceipt.Load() {
		// The number rises before a receipt is deleted.
		if segment, err := l.readReceiptSegment(number); !errors.Is(err, fs.ErrNotExist) || number >= firstReceipt.Load() {
			return segment, err
		}
	}
	return l.findCatalogedSegment(page)
}
