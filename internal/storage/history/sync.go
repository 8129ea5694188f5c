package history

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Sync makes all records appended so far durable, without blocking, and then calls done on any goroutine
// with the state from which Open recovers exactly those records.
func (l *Log) Sync(done func(state []byte, err error)) {
	synced := state{
		pagesPerSegment: l.segments.pagesPerSegment,
		pageCount:       l.tail.pageNumber,
		openPage:        l.tail.encodeOpenPage(),
		maxLateness:     l.maxLateness,
	}
	l.queueCompletePages()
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
	var unsynced []*run
	l.mutex.Lock()
	l.sequence++
	synced.sequence = l.sequence
	pinned := l.version.acquire()
	for _, listed := range pinned.runs {
		if listed.lastSequence == 0 {
			unsynced = append(unsynced, listed)
		}
		listed.lastSequence = l.sequence
		synced.runNumbers = append(synced.runNumbers, listed.number)
	}
	l.mutex.Unlock()
	defer l.releaseVersion(pinned)
	err := l.writer.sync()
	for _, listed := range unsynced {
		err = errors.Join(err, listed.file.Sync())
	}
	return errors.Join(err, l.directory.sync())
}

// Confirm reports that encodedState is in a durable checkpoint, so that no earlier state will be opened
// or exported. It runs on any goroutine and does not block.
func (l *Log) Confirm(encodedState []byte) {
	confirmed, err := decodeState(encodedState)
	if l.reportError(err) != nil || l.isClosed.Load() {
		return
	}
	var unlisted []*run
	l.mutex.Lock()
	l.confirmedSequence = max(l.confirmedSequence, confirmed.sequence)
	l.confirmedSegmentCount.Store(max(l.confirmedSegmentCount.Load(), confirmed.getSealedCount()))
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

// Export creates outputDirectory and fills it with immutable, synced files on which Open accepts
// encodedState, the last confirmed state or nil. All but the open segment are hard links. It runs on any
// goroutine and blocks.
func (l *Log) Export(encodedState []byte, outputDirectory string) error {
	return l.exportState(encodedState, outputDirectory, false)
}

// ExportForCopying is Export for files that are only read. The open segment is a hard link too, so it goes on
// growing. Open ignores the pages beyond encodedState.
func (l *Log) ExportForCopying(encodedState []byte, outputDirectory string) error {
	return l.exportState(encodedState, outputDirectory, true)
}

func (l *Log) exportState(encodedState []byte, outputDirectory string, linksOpenSegment bool) error {
	output := directory{l.directory.fs, outputDirectory}
	err := output.create()
	if err == nil && encodedState != nil {
		err = l.exportFiles(encodedState, output, linksOpenSegment)
	}
	if err = errors.Join(err, output.sync()); err != nil {
		return fmt.Errorf("history %s: export to %s: %w", l.directory.path, outputDirectory, err)
	}
	return nil
}

func (l *Log) exportFiles(encodedState []byte, output directory, linksOpenSegment bool) error {
	exported, err := decodeState(encodedState)
	if err != nil {
		return err
	}
	for _, number := range exported.runNumbers {
		if err := l.linkFile(makeRunName(number), output); err != nil {
			return err
		}
	}
	if err := l.linkSealedSegments(exported.getSealedCount(), output); err != nil || exported.getOpenSegmentBytes() == 0 {
		return err
	}
	name := makeSegmentName(exported.getSealedCount())
	if linksOpenSegment {
		return l.linkFile(name, output)
	}
	source, err := l.directory.openFile(name)
	if err != nil {
		return err
	}
	defer source.Close()
	return output.writeFile(name, io.NewSectionReader(source, 0, exported.getOpenSegmentBytes()))
}

// linkSealedSegments links the local files and the receipts of the first sealedCount segments.
func (l *Log) linkSealedSegments(sealedCount uint64, output directory) (err error) {
	progress := &l.archiveProgress
	progress.mutex.Lock()
	defer progress.mutex.Unlock()
	for number := uint64(0); number < sealedCount && err == nil; number++ {
		if number < progress.archivedCount {
			err = l.linkFile(makeReceiptName(number), output)
		}
		if number >= progress.droppedCount {
			err = errors.Join(err, l.linkFile(makeSegmentName(number), output))
		}
	}
	return err
}

func (l *Log) linkFile(name string, output directory) error {
	return vfs.LinkOrCopy(l.directory.fs, l.directory.getPath(name), output.getPath(name))
}
