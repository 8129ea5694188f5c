package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
)

// Unless the archive is redundant, it must not be the only copy of a segment. The logs then fetch their dropped segments, newest first.

// minFreeBytesAfterFetch is twice the reserve below which a node accepts no entries.
const minFreeBytesAfterFetch = 256 << 20

// measureDroppedBytes returns the size of the dropped segments of all logs.
func (a *Archive) measureDroppedBytes() (totalBytes uint64) {
	for key := range a.logs.Range {
		totalBytes += key.(*Log).getFirstLocalPage() * pageBytes
	}
	return totalBytes
}

// shouldFetchSegment is false unless the dropped segments of all logs fit in half of the free space. They may be the
// whole history of a cluster that has had a redundant archive.
func (l *Log) shouldFetchSegment() bool {
	if l.archive.IsRedundant || !l.HasDroppedSegments() {
		return false
	}
	usage, err := l.directory.fs.GetDiskUsage(l.directory.path)
	droppedBytes := l.archive.measureDroppedBytes()
	return err == nil && usage.AvailBytes >= droppedBytes+max(droppedBytes, minFreeBytesAfterFetch)
}

// fetchSegment copies the newest dropped segment from the archive.
func (l *Log) fetchSegment() error {
	number := l.archiveProgress.droppedCount.Load() - 1
	digest, err := l.directory.readReceipt(number)
	if err != nil {
		return fmt.Errorf("%s: %w", makeReceiptName(number), err)
	}
	name, size := makeObjectName(number, digest), int64(l.segments.pagesPerSegment)*pageBytes
	content := bytes.NewBuffer(make([]byte, 0, size))
	err = l.archive.Store.ReadObject(name, 0, size, throttledWriter{content, l.maintenance.NewThrottle(l.getArchiveUrgency), &l.archive.ProgressCount})
	if actual := sha256.Sum256(content.Bytes()); err == nil && !bytes.Equal(actual[:], digest) {
		err = fmt.Errorf("the stored content has digest %x", actual)
	}
	if err != nil {
		return fmt.Errorf("fetch archive object %s, of which this replica has no copy: %w", name, err)
	}
	// droppedCount falls instead of rising.
	return l.changeArchiveProgress(new(atomic.Uint64), func() error { return l.restoreSegment(number, content) })
}

func (l *Log) restoreSegment(number uint64, content *bytes.Buffer) error {
	d, partialName := l.directory, makeFileName(number, partialSuffix)
	if err := d.writeFile(partialName, content); err != nil {
		return err
	}
	if err := errors.Join(d.fs.Rename(d.getPath(partialName), d.getPath(makeSegmentName(number))), d.sync()); err != nil {
		return err
	}
	l.archiveProgress.droppedCount.Store(number)
	l.segments.closeFiles(false)
	return nil
}
