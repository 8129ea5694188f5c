package history

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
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
	// SegmentBytes is the size of the segments of a new log, rounded up to 2 KiB. 0 means 64 MiB.
	SegmentBytes int64
	// MemtablePostingCount is the number of index entries that are written as one run. 0 means 262,144.
	MemtablePostingCount int
}

// Open opens the log in options.Directory as of encodedState, which a Sync returned, and discards
// whatever was appended later. With nil it creates an empty log.
func Open(options Options, encodedState []byte) (*Log, error) {
	l, err := openLog(options, encodedState)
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
	l = newLog(options, opened)
	if err := l.restoreState(opened); err != nil {
		l.isClosed.Store(true)
		l.releaseFiles()
		return nil, err
	}
	l.startMerges()
	if l.archive != nil {
		l.confirmedSegmentCount.Store(opened.getSealedCount())
		l.sealedTimestamp.Store(l.tail.openPage.maxTimestamp)
		l.archive.logs.Store(l, nil)
	}
	return l, nil
}

func newLog(options Options, opened state) *Log {
	l := &Log{
		runtime:           options.Runtime,
		directory:         directory{options.FS, options.Directory},
		cache:             options.Cache,
		maintenance:       options.Maintenance,
		archive:           options.Archive,
		memtableCapacity:  cmp.Or(options.MemtablePostingCount, defaultMemtablePostingCount),
		bufferPageCount:   min(ioChunkBytes/pageBytes, opened.pagesPerSegment),
		spareBuffers:      make(chan *pageBuffer, maxSpareBufferCount),
		memtable:          new(memtable),
		maxLateness:       opened.maxLateness,
		queuedPageCount:   opened.pageCount,
		version:           new(version).acquire(),
		sequence:          opened.sequence,
		confirmedSequence: opened.sequence,
	}
	if l.cache == nil {
		l.cache = NewCache(defaultCacheBytes)
	}
	// Logs with equal load would otherwise write all their runs at the same times.
	l.freezePostingCount = l.memtableCapacity - int(l.runtime.Random()%uint64(l.memtableCapacity))
	l.recentRequests = newRecentRequests(max(filterWordBytes, l.getBucketCount()))
	l.segments.pagesPerSegment, l.segments.openFile = opened.pagesPerSegment, l.openSegmentFile
	l.writer = segmentWriter{directory: l.directory, pagesPerSegment: opened.pagesPerSegment}
	l.tail.pageNumber, l.tail.replaceBuffer = opened.pageCount, l.replaceBuffer
	l.tail.buffer = l.addBuffer()
	l.tail.openPage = page{minTimestamp: math.MaxInt64, payload: l.tail.getEmptyPayload()}
	l.updateVersion(func(next *version) { next.memtables = []*memtable{l.memtable} })
	return l
}

func (l *Log) restoreState(opened state) error {
	if err := l.directory.create(); err != nil {
		return err
	}
	if err := l.deleteUnlistedFiles(opened); err != nil || opened.sequence == 0 {
		return err
	}
	if err := l.tail.restoreOpenPage(opened.openPage); err != nil {
		return err
	}
	var indexedAddress recordAddress
	for _, number := range opened.runNumbers {
		listed, err := l.openRun(number)
		if err != nil {
			return fmt.Errorf("%s: %w", makeRunName(number), err)
		}
		listed.lastSequence, indexedAddress = opened.sequence, listed.endAddress
		l.recentRequests.maxForgottenKey = max(l.recentRequests.maxForgottenKey, listed.requests.maxOrderedKey)
		l.lastRunNumber.Store(max(l.lastRunNumber.Load(), number))
		l.updateVersion(func(next *version) { next.runs = append(next.runs, listed) })
	}
	return l.rebuildMemtable(indexedAddress)
}

// deleteUnlistedFiles deletes the files that opened does not use. It checks that each segment has a local
// file or a receipt, and sets l.archiveProgress.
func (l *Log) deleteUnlistedFiles(opened state) error {
	names, err := l.directory.listNames()
	if err != nil {
		return err
	}
	progress, segmentCount := &l.archiveProgress, (opened.pageCount+opened.pagesPerSegment-1)/opened.pagesPerSegment
	var localNumbers []uint64
	for _, name := range names {
		number, suffix := parseFileName(name)
		switch {
		case suffix == "" || suffix == runSuffix && slices.Contains(opened.runNumbers, number):
		case suffix == segmentSuffix && number < segmentCount:
			localNumbers = append(localNumbers, number)
		case suffix == receiptSuffix && number < opened.getSealedCount():
			if number == progress.archivedCount {
				progress.archivedCount++
			}
		default:
			if err := l.directory.fs.Remove(l.directory.getPath(name)); err != nil {
				return err
			}
		}
	}
	progress.droppedCount = segmentCount - uint64(len(localNumbers))
	if progress.droppedCount > progress.archivedCount || len(localNumbers) > 0 && localNumbers[0] != progress.droppedCount {
		return fmt.Errorf("%d of %d segments are missing, and %d are archived: %w", progress.droppedCount, segmentCount, progress.archivedCount, platform.ErrCorrupt)
	}
	return nil
}

func (l *Log) openRun(number uint64) (*run, error) {
	file, err := l.directory.openFile(makeRunName(number))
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
// which of them are late.
func (l *Log) rebuildMemtable(indexedAddress recordAddress) error {
	view := l.NewView()
	defer view.Close()
	reader := view.newPageReader(ioChunkBytes)
	defer reader.release()
	firstPage := indexedAddress.getPageNumber()
	for number := firstPage - min(firstPage, lateWindowPages); number <= l.tail.pageNumber; number++ {
		current, err := reader.readPage(number)
		if err != nil {
			return err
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
