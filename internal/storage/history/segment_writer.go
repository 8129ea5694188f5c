package history

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// segmentWriter writes complete pages to segment files. Page n is in the segment n / pagesPerSegment.
type segmentWriter struct {
	directory       directory
	pagesPerSegment uint64
	// file is the segment that is not full, or nil if it is not open yet.
	file vfs.File
}

// writePages writes consecutive pages, starting at firstPage. It syncs each segment that it fills.
func (w *segmentWriter) writePages(firstPage uint64, data []byte) error {
	segmentBytes := int64(w.pagesPerSegment) * pageBytes
	for len(data) > 0 {
		if err := w.openSegment(firstPage / w.pagesPerSegment); err != nil {
			return err
		}
		offset := int64(firstPage%w.pagesPerSegment) * pageBytes
		length := min(int64(len(data)), segmentBytes-offset)
		// After a restart, this overwrites whatever was written after the state.
		_, err := w.file.WriteAt(data[:length], offset)
		if end := offset + length; end == segmentBytes {
			err = errors.Join(err, w.sync(), w.close())
		} else if err == nil && end/writebackBytes != offset/writebackBytes {
			_, err = w.file.SyncTo(end)
		}
		if err != nil {
			return err
		}
		firstPage, data = firstPage+uint64(length/pageBytes), data[length:]
	}
	return nil
}

func (w *segmentWriter) openSegment(number uint64) error {
	if w.file != nil {
		return nil
	}
	file, err := w.directory.fs.OpenReadWrite(w.directory.getPath(makeSegmentName(number)), vfs.WriteCategoryUnspecified)
	if err == nil {
		w.file = file
	}
	return err
}

func (w *segmentWriter) sync() error {
	if w.file == nil {
		return nil
	}
	return w.file.SyncData()
}

func (w *segmentWriter) close() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
