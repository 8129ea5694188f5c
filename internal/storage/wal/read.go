package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// ErrReleased reports a Read of a segment that Release has discarded.
var ErrReleased = errors.New("log segment was released")

// Read returns the records at locations, in new buffers. It blocks on the disk. The error wraps
// platform.ErrCorrupt if a retained record is missing or has changed.
func (l *Log) Read(locations []Location) ([][]byte, error) {
	records := make([][]byte, len(locations))
	for start, end := 0, 0; start < len(locations); start = end {
		segment := locations[start].Segment
		for end < len(locations) && locations[end].Segment == segment {
			end++
		}
		err := l.readFromSegment(locations[start:end], records[start:end])
		if err != nil && segment < l.firstSegment.Load() {
			err = ErrReleased
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) {
			err = errors.Join(err, platform.ErrCorrupt)
		}
		if err != nil {
			return nil, fmt.Errorf("read log segment %s: %w", l.segments.getPath(segment), err)
		}
	}
	return records, nil
}

func (l *Log) readFromSegment(locations []Location, records [][]byte) error {
	file, err := l.options.FS.Open(l.segments.getPath(locations[0].Segment))
	if err != nil {
		return err
	}
	defer file.Close()
	if locations[0].Segment >= l.Stats().LastSegment {
		// Cached reads of a file must not run concurrently with direct writes.
		file = bypassPageCache(file)
	}
	for index, location := range locations {
		record := make([]byte, location.length)
		if count, err := file.ReadAt(record, int64(location.offset)); count < len(record) {
			return err
		}
		if xxh3.Hash(record) != location.checksum {
			return fmt.Errorf("record at offset %d fails its checksum: %w", location.offset, platform.ErrCorrupt)
		}
		records[index] = record
	}
	return nil
}
