package history

import (
	"errors"
	"fmt"
	"io"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// verifiedReader reads a sealed segment, and fails instead of returning a byte of a damaged page. An upload reads the
// file again after its digest was computed, and may replace the only other copy.
type verifiedReader struct {
	source    io.ReaderAt
	firstPage uint64
}

func (r verifiedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	skippedBytes := int(offset % pageBytes)
	pages := make([]byte, (skippedBytes+len(buffer)+pageBytes-1)/pageBytes*pageBytes)
	if err := readExactly(r.source, pages, offset-int64(skippedBytes)); err != nil {
		return 0, err
	}
	if err := verifyPages(pages, r.firstPage+uint64(offset/pageBytes)); err != nil {
		return 0, err
	}
	return copy(buffer, pages[skippedBytes:]), nil
}

// storeMissingObject checks that the archive has the object of the next local segment with a receipt, and otherwise
// stores it. A receipt may be from another archive. It reports whether there was such a segment.
func (l *Log) storeMissingObject() (hasAdvanced bool, err error) {
	progress := &l.archiveProgress
	counts := progress.getCounts()
	number := max(progress.presentCount, counts.droppedCount)
	if number >= counts.archivedCount {
		return false, nil
	}
	digest, err := l.directory.readReceipt(number)
	if err == nil && l.archive.Store.ReadObject(makeObjectName(number, digest), 0, pageBytes, io.Discard) != nil {
		_, err = l.storeSegment(number)
	}
	// Damage is reported once, and does not hold back the later segments.
	if err == nil || errors.Is(err, platform.ErrCorrupt) {
		progress.presentCount = number + 1
	}
	if err != nil {
		return false, fmt.Errorf("check the object of %s: %w", makeSegmentName(number), err)
	}
	return true, nil
}
