package history

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	// DefaultSegmentBytes is the default of Options.SegmentBytes.
	DefaultSegmentBytes = 64 << 20
	// defaultMemtablePostingCount is about 50,000 records and 4 MiB.
	defaultMemtablePostingCount = 1 << 18
	defaultCacheBytes           = 2 << 20
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	Runtime   platform.Runtime
	// Cache is shared by the logs of a node. With nil, the log has a small cache of its own.
	Cache *Cache
	// Archive, if it is not nil, is shared by the logs of a node.
	Archive *Archive
	// Maintenance paces the merges. With nil they run at full speed.
	Maintenance *pacing.Budget
	// ReportDamage receives, on any goroutine, the damage that a View, a merge or the archive finds. The log stays
	// usable. With nil, it goes to Runtime.Fatal.
	ReportDamage func(error)
	// RequestCheckpoint, if it is not nil, asks on any goroutine for a Sync and its Confirm, although no record may be new. It does not block.
	RequestCheckpoint func()
	// ReplaceState durably stores an equivalent of the state that Open was given, before the log writes anything. Open
	// calls it for a state of format version 1 that needs a disk block which is not full. With nil, it is not stored.
	ReplaceState func(encodedState []byte) error
	// SegmentBytes is the size of the segments of a new log, rounded up to 2 KiB. 0 means 64 MiB.
	SegmentBytes int64
	// MemtablePostingCount is the number of index entries that are written as one run. 0 means 262,144.
	MemtablePostingCount int
	// RecentRequests, if it is not nil, is from the log of which this one is an export. Open takes ownership of it.
	RecentRequests *RecentRequests
}

// Open opens the log in options.Directory as of encodedState, which a Sync returned, and discards
// whatever was appended later. With nil it creates an empty log.
func Open(options Options, encodedState []byte) (*Log, error) {
	l, err := openLog(options, encodedState)
	for errors.Is(err, diskio.ErrSourceUnavailable) {
		// The read has already waited.
		l, err = openLog(options, encodedState)
	}
	if err != nil {
		return nil, fmt.Errorf("history %s: open: %w", options.Directory, err)
	}
	return l, nil
}

func openLog(options Options, encodedState []byte) (l *Log, err error) {
	opened := state{pagesPerSegment: uint64(cmp.Or(options.SegmentBytes, DefaultSegmentBytes)+pageBytes-1) / pageBytes}
	if encodedState != nil {
		if opened, err = decodeState(encodedState); err != nil {
			return nil, err
		}
	}
	if opened.endsInsideBlock() && len(opened.heldPage) == 0 {
		if err := upgradeState(options, &opened); err != nil {
			return nil, err
		}
	}
	l = newLog(options, opened, ancestry{id: logID{generation: opened.generation}})
	if err := l.restoreHistory(options, opened); err != nil {
		for _, failed := range l.listLogs() {
			failed.isClosed.Store(true)
			failed.releaseFiles()
		}
		return nil, err
	}
	l.recentRequests.inheritKeys(options.RecentRequests, encodedState)
	for _, listed := range l.listLogs() {
		listed.startFetchedIndexCheck()
	}
	l.startBackgroundWork(opened)
	for _, listed := range l.ancestry.predecessors {
		listed.log.writeLastRun()
		listed.log.startBackgroundWork(listed.opened.state)
	}
	return l, nil
}

func (l *Log) restoreHistory(options Options, opened state) error {
	if err := l.directory.create(); err != nil {
		return err
	}
	names, err := l.directory.listNamesByPrefix()
	if err != nil {
		return err
	}
	if err := l.restoreState(opened, names[l.directory.prefix]); err != nil {
		return err
	}
	return l.restorePredecessors(options, opened, names)
}

func (l *Log) startBackgroundWork(opened state) {
	l.mutex.Lock()
	l.noteConfirmedState(opened)
	l.mutex.Unlock()
	l.startMerges()
	l.sealedTimestamp.Store(l.tail.openPage.maxTimestamp)
	if l.archive != nil {
		l.archive.logs.Store(l, nil)
	}
}

// upgradeState moves the last complete page from its segment into opened.heldPage.
func upgradeState(options Options, opened *state) error {
	name := makeSegmentName(opened.getSealedCount())
	file, err := directory{fs: options.FS, path: options.Directory}.openFile(name)
	if err != nil {
		return err
	}
	defer file.Close()
	opened.heldPage = make([]byte, pageBytes)
	if err = readExactly(file, opened.heldPage, int64(opened.getFilePageCount()%opened.pagesPerSegment)*pageBytes); err == nil {
		err = verifyPages(opened.heldPage, opened.getFilePageCount())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if options.ReplaceState == nil {
		return nil
	}
	return options.ReplaceState(opened.encode())
}

func newLog(options Options, opened state, origin ancestry) *Log {
	origin.minTimestamp = opened.minTimestamp
	l := &Log{
		ancestry:          origin,
		runtime:           options.Runtime,
		directory:         directory{options.FS, options.Directory, origin.id.getFilePrefix()},
		cache:             options.Cache,
		maintenance:       options.Maintenance,
		archive:           options.Archive,
		memtableCapacity:  cmp.Or(options.MemtablePostingCount, defaultMemtablePostingCount),
		bufferPageCount:   min(ioChunkBytes/pageBytes, opened.pagesPerSegment),
		reportDamage:      options.ReportDamage,
		requestCheckpoint: options.RequestCheckpoint,
		spareBuffers:      make(chan *pageBuffer, maxSpareBufferCount),
		memtable:          new(memtable),
		maxLateness:       opened.maxLateness,
		queuedPageCount:   opened.getFilePageCount(),
		version:           new(version).acquire(),
		sequence:          opened.sequence,
		confirmedSequence: opened.sequence,
	}
	if l.cache == nil {
		l.cache = NewCache(defaultCacheBytes)
	}
	l.id = l.cache.lastLogID.Add(1)
	if l.reportDamage == nil {
		l.reportDamage = l.runtime.Fatal
	}
	if l.requestCheckpoint == nil {
		l.requestCheckpoint = func() {}
	}
	l.archiveProgress.index.nextCheckedPages = map[archivedRunID]uint64{}
	// Logs with equal load would otherwise write all their runs at the same times.
	l.freezePostingCount = l.memtableCapacity - int(l.runtime.Random()%uint64(l.memtableCapacity))
	recentFilterBytes := max(filterWordBytes, l.getBucketCount())
	if origin.successor != nil {
		// A predecessor checks no request itself, and buffers only its held page and its open page.
		recentFilterBytes, l.bufferPageCount = filterWordBytes, 2
	}
	l.recentRequests.allocateGenerations(recentFilterBytes)
	l.segments.pagesPerSegment, l.segments.openFile = opened.pagesPerSegment, l.openSegmentFile
	l.freezePageNumber = l.getFreezePageNumber(0)
	l.writer = segmentWriter{directory: l.directory, pagesPerSegment: opened.pagesPerSegment}
	l.tail.pageNumber, l.tail.replaceBuffer = opened.getFilePageCount(), l.replaceBuffer
	l.tail.buffer = l.addBuffer()
	copy(l.tail.buffer.data, opened.heldPage)
	l.tail.pageNumber = opened.pageCount
	l.tail.openPage = page{minTimestamp: math.MaxInt64, payload: l.tail.getEmptyPayload()}
	l.updateVersion(func(next *version) {
		next.memtables, next.firstLocalAddress = []*memtable{l.memtable}, opened.firstLocalAddress
	})
	l.setArchiveManifest(opened.archiveManifest)
	l.confirmedState.Store(&opened)
	return l
}

// restoreState takes the sorted names of the log's files.
func (l *Log) restoreState(opened state, names []string) error {
	if err := l.deleteUnlistedFiles(opened, names); err != nil || opened.sequence == 0 {
		return err
	}
	if err := l.tail.restoreOpenPage(opened.openPage); err != nil {
		return err
	}
	for _, listed := range opened.archiveManifest.runs {
		l.recentRequests.forgetKeys(listed.requests.maxOrderedKey)
		if listed.level < completeLevel {
			// A gap may have had higher keys.
			l.recentRequests.forgetKeys(getFirstFutureKey(listed.maxTimestamp) - 1)
		}
	}
	var indexedAddress recordAddress
	for _, number := range opened.runNumbers {
		listed, err := l.openRunFile(makeRunName(number), number)
		if err != nil {
			return fmt.Errorf("%s: %w", makeRunName(number), err)
		}
		listed.lastSequence, indexedAddress = opened.sequence, listed.endAddress
		l.recentRequests.forgetKeys(listed.requests.maxOrderedKey)
		l.lastRunNumber.Store(max(l.lastRunNumber.Load(), number))
		l.updateVersion(func(next *version) { next.runs = append(next.runs, listed) })
	}
	if l.ancestry.successor != nil && indexedAddress == l.tail.getEndAddress() {
		return nil
	}
	l.freezePageNumber = l.getFreezePageNumber(indexedAddress.getPageNumber())
	l.freezesAtSync = indexedAddress.getPageNumber() < l.getFirstLocalPage()
	return l.rebuildMemtable(indexedAddress)
}

// deleteUnlistedFiles deletes the files that opened does not use. It checks that no segment is
// missing, and sets l.archiveProgress and l.inheritedPageCount.
func (l *Log) deleteUnlistedFiles(opened state, names []string) error {
	counts, err := opened.countArchivedSegments(names)
	if err != nil {
		return err
	}
	l.archiveProgress.archivedCount.Store(counts.archivedCount)
	l.archiveProgress.droppedCount.Store(counts.droppedCount)
	l.archiveProgress.firstReceipt.Store(counts.firstReceipt)
	isInherited := opened.archiveManifest.inheritedPageCount == unknownPageCount
	if l.inheritedPageCount = unknownPageCount; isInherited {
		l.inheritedPageCount = l.getFirstLocalPage()
	}
	marker, hasMarker := findRetentionMarker(names)
	if l.archiveProgress.retentionMarker = marker; !hasMarker || l.isArchiveRedundant() {
		l.archiveProgress.retentionMarker = math.MaxUint64
	}
	for _, name := range names {
		switch number, suffix := parseFileName(name); {
		case suffix == "" || suffix == dropMarkerSuffix && isInherited || suffix == runSuffix && slices.Contains(opened.runNumbers, number):
		case suffix == segmentSuffix && number < opened.getSegmentCount():
		case suffix == retentionMarkerSuffix && number == l.archiveProgress.retentionMarker:
		case suffix == filterSuffix && l.openFilterCopy(number):
		case suffix == receiptSuffix && number >= counts.firstReceipt && number < opened.getSealedCount():
		default:
			if err := l.directory.fs.Remove(l.directory.getPath(name)); err != nil {
				return err
			}
		}
	}
	if l.isRetentionMarkerDue() {
		// A full disk must not prevent the start. Archive.Advance or the next Open tries again.
		if err := l.writeRetentionMarker(); !diskio.IsTransient(err) {
			return err
		}
	}
	return nil
}

func (l *Log) openRunFile(name string, number uint64) (*run, error) {
	file, err := l.directory.openFile(name)
	if err != nil {
		return nil, err
	}
	opened := newRun(number, file, l.cache)
	if err := opened.readSummary(); err != nil {
		file.Close()
		return nil, err
	}
	return opened, nil
}

func (l *Log) createRun(level uint64, endAddress recordAddress, maxTimestamp int64) (*runWriter, error) {
	number := l.lastRunNumber.Add(1)
	file, err := l.directory.fs.Create(l.directory.getPath(makeRunName(number)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	created := newRun(number, file, l.cache)
	created.level, created.endAddress, created.maxTimestamp = level, endAddress, maxTimestamp
	return newRunWriter(created), nil
}

// rebuildMemtable indexes the records from indexedAddress on. It starts lateWindowPages earlier, to tell
// which of them are late, but not in the archive. The first local page then stands in for those before it, which
// can only make more records late.
func (l *Log) rebuildMemtable(indexedAddress recordAddress) error {
	view := l.NewView()
	defer view.Close()
	// An earlier version, or another setting, may have dropped segments that no run covers.
	view.waitsForArchive = true
	// Unless the archive is redundant, the peers keep such a segment, so a snapshot repairs the replica.
	view.treatsDamagedObjectAsCorrupt = l.archive != nil && !l.archive.IsRedundant
	reader := view.newPageReader(ioChunkBytes)
	defer reader.release()
	indexedPage := indexedAddress.getPageNumber()
	windowPage := getWindowPage(indexedAddress)
	firstPage := max(windowPage, min(indexedPage, l.getFirstLocalPage()))
	for number := firstPage; number <= l.tail.pageNumber; number++ {
		current, err := reader.readPage(number)
		if err != nil {
			return err
		}
		for skipped := windowPage; number == firstPage && skipped < firstPage; skipped++ {
			l.tail.recentMaxTimestamps[skipped%lateWindowPages] = current.maxTimestamp
		}
		isUnindexed := func(address recordAddress, _ *frame) bool { return address >= indexedAddress }
		err = reader.visitEntries(number, current, isUnindexed, func(address recordAddress, entry Entry) error {
			record, err := reader.decodeEntry(entry)
			if err == nil {
				l.indexRecord(record, address, l.tail.isLate(entry.Timestamp, number))
			}
			return err
		})
		if err != nil {
			return err
		}
		if number < l.tail.pageNumber {
			l.tail.recentMaxTimestamps[number%lateWindowPages] = current.maxTimestamp
		}
	}
	return nil
}

// getWindowPage returns the first page that the rebuild of a memtable from indexedAddress on may read.
func getWindowPage(indexedAddress recordAddress) uint64 {
	return indexedAddress.getPageNumber() - min(indexedAddress.getPageNumber(), lateWindowPages)
}
