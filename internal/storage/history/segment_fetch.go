package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Unless the archive is redundant, it must not be the only copy of a segment. The logs then fetch their dropped runs,
// and then their dropped segments, newest first.

// minFreeBytesAfterFetch is twice the reserve below which a node accepts no entries.
const minFreeBytesAfterFetch = 256 << 20

// measureDroppedBytes returns the size of the dropped segments of all logs.
func (a *Archive) measureDroppedBytes() (totalBytes uint64) {
	for _, log := range a.listLogs() {
		totalBytes += log.getFirstLocalPage() * pageBytes
	}
	return totalBytes
}

// fetchDroppedFiles does one step of the copy, unless the dropped segments of all logs take more than half of the free space.
// They may be the whole history of a cluster that has had a redundant archive.
func (l *Log) fetchDroppedFiles(current *version) (hasAdvanced bool, err error) {
	if l.archive.IsRedundant || l.getFirstLocalPage() == 0 && current.firstLocalAddress == 0 {
		return false, nil
	}
	usage, err := l.directory.fs.GetDiskUsage(l.directory.path)
	if droppedBytes := l.archive.measureDroppedBytes(); err != nil || usage.AvailBytes < droppedBytes+max(droppedBytes, minFreeBytesAfterFetch) {
		return false, nil //nolint:nilerr // The free space is unknown.
	}
	switch {
	case slices.ContainsFunc(current.archived, func(input *run) bool { return l.needsArchivedRun(current, input) && !current.isKnownComplete(input) }):
		return false, nil
	case current.firstLocalAddress > 0:
		err = l.fetchIndex(current)
	case l.confirmedState.Load().firstLocalAddress > 0:
		// A fetched segment is durable at once, and the index only with a state. Once all segments are local, nothing may need the archive.
		l.requestCheckpoint()
		return false, nil
	default:
		err = l.fetchSegment()
	}
	return err == nil, err
}

// indexFetch is the merge of fetchIndex. hasFailed is true if its last step failed.
type indexFetch struct {
	merge
	hasFailed bool
}

// fetchIndex does one step of a merge of the archived runs into a local run that precedes those of current.
func (l *Log) fetchIndex(current *version) error {
	archiver, oldest := &l.archiveProgress.index, current.runs[0]
	if archiver.fetch != nil && !current.hasArchivedRuns(archiver.fetch.inputs) && archiver.fetch.hasFailed {
		// A repair may have replaced the input that cannot be read.
		l.abandonIndexFetch()
	}
	if archiver.fetch == nil {
		if end := current.getArchivedEndAddress(); end < current.firstLocalAddress {
			return fmt.Errorf("the archived runs end at address %d, and the local ones start at %d: %w", end, current.firstLocalAddress, platform.ErrCorrupt)
		}
		inputs := slices.DeleteFunc(slices.Clone(current.archived), func(input *run) bool { return input.objects.firstAddress >= current.firstLocalAddress })
		started := &indexFetch{merge: merge{inputs: inputs, buffers: l.makeArchivedBuffers(len(inputs))}}
		if err := l.changeArchiveFiles(func() (err error) {
			started.writer, err = l.createRun(oldest.level+1, current.firstLocalAddress, oldest.maxTimestamp)
			return err
		}); err != nil {
			return err
		}
		archiver.fetch = started
	}
	throttle, writer := l.maintenance.NewThrottle(l.getArchiveUrgency), archiver.fetch.writer
	previousNodeCount := writer.nodeCount
	isComplete, err := archiver.fetch.runStep()
	archiver.fetch.hasFailed = err != nil
	if throttle.AddBytes(int(writer.nodeCount-previousNodeCount) * nodeBytes); writer.err != nil {
		l.abandonIndexFetch()
	}
	if !isComplete || err != nil {
		return err
	}
	return l.changeArchiveFiles(func() error {
		l.updateVersion(func(next *version) { next.runs, next.firstLocalAddress = slices.Insert(next.runs, 0, writer.run), 0 })
		archiver.fetch = nil
		l.requestCheckpoint()
		return nil
	})
}

// abandonIndexFetch leaves the partial file to the next Open.
func (l *Log) abandonIndexFetch() {
	if archiver := &l.archiveProgress.index; archiver.fetch != nil {
		archiver.fetch.writer.run.file.Close()
		archiver.fetch = nil
	}
}

// fetchSegment copies the newest dropped segment from the archive.
func (l *Log) fetchSegment() error {
	number := l.archiveProgress.droppedCount.Load() - 1
	segment, err := l.findArchivedSegment(number * l.segments.pagesPerSegment)
	if err != nil {
		return err
	}
	pages, err := l.readSegmentPages(number*l.segments.pagesPerSegment, l.findArchivedSegment)
	digest := hashPages(pages)
	if err == nil && segment.pageCount == l.segments.pagesPerSegment && !bytes.Equal(digest, segment.digest) {
		err = fmt.Errorf("the stored content has digest %x", digest)
	}
	if err != nil {
		return fmt.Errorf("fetch archive object %s, of which this replica has no copy: %w", segment.getObjectName(), err)
	}
	return l.changeArchiveFiles(func() error { return l.restoreSegment(number, pages, digest) })
}

// readSegmentPages reads a segment of this log's size from the objects that findSegment names.
func (l *Log) readSegmentPages(firstPage uint64, findSegment func(page uint64) (archivedSegment, error)) ([]byte, error) {
	pages, throttle := make([]byte, l.segments.pagesPerSegment*pageBytes), l.maintenance.NewThrottle(l.getArchiveUrgency)
	for chunk := range slices.Chunk(pages, defaultRunPartBytes) {
		if err := l.readArchivedPages(pageRange{firstPage, chunk}, findSegment); err != nil {
			return nil, err
		}
		firstPage += uint64(len(chunk) / pageBytes)
		throttle.AddBytes(len(chunk))
		l.archive.ProgressCount.Add(1)
	}
	return pages, nil
}

func hashPages(pages []byte) []byte {
	digest := sha256.Sum256(pages)
	return digest[:]
}

func (l *Log) restoreSegment(number uint64, pages, digest []byte) error {
	d, partialName, progress := l.directory, makeFileName(number, partialSuffix), &l.archiveProgress
	if number < progress.firstReceipt.Load() {
		if err := errors.Join(l.writeReceipt(number, digest), d.sync()); err != nil {
			return err
		}
		progress.firstReceipt.Store(number)
	}
	if err := d.writeFile(partialName, bytes.NewReader(pages)); err != nil {
		return err
	}
	if err := errors.Join(d.fs.Rename(d.getPath(partialName), d.getPath(makeSegmentName(number))), d.sync()); err != nil {
		return err
	}
	progress.droppedCount.Store(number)
	return nil
}
