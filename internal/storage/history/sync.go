package history

import (
	"errors"
	"fmt"
	"io"
	"slices"
)

// Sync makes all records appended so far durable, without blocking, and then calls done on any goroutine
// with the state from which Open recovers exactly those records.
func (l *Log) Sync(done func(state []byte, err error)) {
	if l.freezesAtSync && l.memtable.postingCount > 0 {
		l.freezeMemtable()
	}
	l.freezesAtSync = false
	synced := state{
		pagesPerSegment: l.segments.pagesPerSegment,
		pageCount:       l.tail.pageNumber,
		openPage:        l.tail.encodeOpenPage(),
		maxLateness:     l.maxLateness,
		archiveManifest: l.getArchiveManifest(),
		generation:      l.ancestry.id.generation,
		minTimestamp:    l.ancestry.minTimestamp,
		predecessors:    l.capturePredecessors(),
	}
	if synced.endsInsideBlock() {
		synced.heldPage = l.tail.copyLastCompletePage()
	}
	l.queuePages(max(l.queuedPageCount, synced.getFilePageCount()))
	l.queueJob(job{
		run: func() error { return l.syncFiles(&synced) },
		done: func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			done(synced.encode(), nil)
		},
	})
	l.Flush()
}

// syncFiles enters the current runs in synced, and syncs them and the open segment. Because jobs run in
// order, no run has a record that was appended after the call of Sync.
func (l *Log) syncFiles(synced *state) error {
	err := errors.Join(l.writer.sync(), l.syncRuns(synced))
	for index, listed := range l.ancestry.predecessors {
		err = errors.Join(err, listed.log.syncRuns(&synced.predecessors[index].state))
	}
	return errors.Join(err, l.directory.sync())
}

func (l *Log) syncRuns(synced *state) (err error) {
	var unsynced []*run
	l.mutex.Lock()
	l.sequence++
	synced.sequence = l.sequence
	pinned := l.version.acquire()
	synced.firstLocalAddress, synced.runNumbers = pinned.firstLocalAddress, nil
	for _, listed := range pinned.runs {
		if listed.lastSequence == 0 {
			unsynced = append(unsynced, listed)
		}
		listed.lastSequence = l.sequence
		synced.runNumbers = append(synced.runNumbers, listed.number)
	}
	l.mutex.Unlock()
	defer l.releaseVersion(pinned)
	for _, listed := range unsynced {
		err = errors.Join(err, listed.file.Sync())
	}
	return err
}

// Confirm reports that encodedState is in a durable checkpoint, so that no earlier state will be opened
// or exported. It runs on any goroutine and does not block.
func (l *Log) Confirm(encodedState []byte) {
	confirmed, err := decodeState(encodedState)
	if l.reportError(err) != nil || l.isClosed.Load() {
		return
	}
	l.confirmState(confirmed)
	for index, listed := range l.ancestry.predecessors {
		listed.log.confirmState(confirmed.predecessors[index].state)
	}
	l.resumeFetchedIndexChecks()
}

func (l *Log) confirmState(confirmed state) {
	var unlisted []*run
	l.mutex.Lock()
	l.confirmedSequence = max(l.confirmedSequence, confirmed.sequence)
	l.noteConfirmedState(confirmed)
	l.obsoleteRuns = slices.DeleteFunc(l.obsoleteRuns, func(obsolete *run) bool {
		if obsolete.lastSequence >= confirmed.sequence {
			return false
		}
		unlisted = append(unlisted, obsolete)
		return true
	})
	l.mutex.Unlock()
	if len(unlisted) > 0 {
		l.startTask(func() { _ = l.reportError(l.deleteRuns(unlisted)) })
	}
}

// noteConfirmedState lets the archive take the segments of confirmed. The caller holds l.mutex.
func (l *Log) noteConfirmedState(confirmed state) {
	if l.confirmedState.Load().sequence <= confirmed.sequence {
		l.confirmedState.Store(&confirmed)
	}
	l.confirmedSegmentCount.Store(max(l.confirmedSegmentCount.Load(), confirmed.getSealedCount()))
	redundantPageCount := &l.archiveProgress.redundantPageCount
	redundantPageCount.Store(max(redundantPageCount.Load(), confirmed.archiveManifest.redundantPageCount))
	catalogedPageCount := &l.archiveProgress.catalogedPageCount
	catalogedPageCount.Store(max(catalogedPageCount.Load(), confirmed.archiveManifest.getCatalogedPageCount()))
	if len(confirmed.runNumbers) == 0 {
		return
	}
	if last := l.findRun(confirmed.runNumbers[len(confirmed.runNumbers)-1]); last != nil {
		l.indexedSegmentCount.Store(max(l.indexedSegmentCount.Load(), last.endAddress.getPageNumber()/confirmed.pagesPerSegment))
	}
}

// findRun returns the run with number, or nil if no state that may be opened can list it. The caller holds l.mutex.
func (l *Log) findRun(number uint64) *run {
	for _, candidate := range slices.Concat(l.version.runs, l.obsoleteRuns) {
		if candidate.number == number {
			return candidate
		}
	}
	return nil
}

// Export creates outputDirectory and fills it with immutable, synced files on which Open accepts
// encodedState, the last confirmed state or nil. All but the open segment are hard links. The error for a
// missing or short file wraps platform.ErrCorrupt. It runs on any goroutine and blocks.
func (l *Log) Export(encodedState []byte, outputDirectory string) error {
	return l.exportState(encodedState, outputDirectory, l.copySegment)
}

// ExportForCopying is Export for files that are only read. The open segment is a hard link too, so it goes on
// growing. Open ignores the pages beyond encodedState.
func (l *Log) ExportForCopying(encodedState []byte, outputDirectory string) error {
	return l.exportState(encodedState, outputDirectory, l.linkSegment)
}

func (l *Log) linkSegment(segment storedFile, output directory) error {
	return l.directory.linkFile(segment.getName(), output)
}

func (l *Log) exportState(encodedState []byte, outputDirectory string, exportOpenSegment func(storedFile, directory) error) error {
	output := directory{fs: l.directory.fs, path: outputDirectory}
	err := output.create()
	if err == nil && encodedState != nil {
		err = l.exportFiles(encodedState, output, exportOpenSegment)
	}
	if err = errors.Join(err, output.sync()); err != nil {
		return fmt.Errorf("history %s: export to %s: %w", l.directory.path, outputDirectory, err)
	}
	return nil
}

func (l *Log) exportFiles(encodedState []byte, output directory, exportOpenSegment func(storedFile, directory) error) error {
	exported, err := decodeState(encodedState)
	if err != nil {
		return err
	}
	for index, listed := range l.ancestry.predecessors {
		closed := listed.log
		if err := closed.exportOwnFiles(exported.predecessors[index].state, output.withPrefix(closed.directory.prefix), closed.linkSegment); err != nil {
			return err
		}
	}
	return l.exportOwnFiles(exported, output, exportOpenSegment)
}

func (l *Log) exportOwnFiles(exported state, output directory, exportOpenSegment func(storedFile, directory) error) (err error) {
	l.archiveProgress.mutex.Lock()
	defer l.archiveProgress.mutex.Unlock()
	if err := l.checkDroppedSegments(); err != nil {
		return err
	}
	for _, file := range exported.listFiles(l.archiveProgress.getCounts()) {
		if file.suffix == segmentSuffix && file.pageCount < exported.pagesPerSegment {
			err = exportOpenSegment(file, output)
		} else {
			err = l.directory.linkFile(file.getName(), output)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) copySegment(segment storedFile, output directory) error {
	return l.readSegment(segment, 0, func(source io.Reader) error { return output.writeFile(segment.getName(), source) })
}

// readSegment passes the pages of segment from offset on to consume.
func (l *Log) readSegment(segment storedFile, offset int64, consume func(io.Reader) error) error {
	source, err := l.directory.openFile(segment.getName())
	if err != nil {
		return err
	}
	defer source.Close()
	sizeBytes := int64(segment.pageCount) * pageBytes
	// A copy would take the end of a short file for a success.
	if err := readExactly(source, make([]byte, 1), sizeBytes-1); err != nil {
		return fmt.Errorf("%s: %w", segment.getName(), err)
	}
	return consume(io.NewSectionReader(source, offset, sizeBytes-offset))
}
