package store

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const preloadReadBytes = 512 << 10

// PreloadNewestTables reads up to about maxBytes of the checkpoints in L0 into the page cache, newest first. They hold
// most of the rows that a replay of the log loads, each of which would be a random read after a reboot.
// Errors are left to the read that needs the data.
func (s *Store) PreloadNewestTables(maxBytes int64) {
	levels, err := s.database.SSTables()
	if err != nil || len(levels[0]) == 0 || s.options.Deterministic {
		return
	}
	slices.SortFunc(levels[0], func(left, right pebble.SSTableInfo) int { return cmp.Compare(right.LargestSeqNum, left.LargestSeqNum) })
	buffer := make([]byte, preloadReadBytes)
	for _, table := range levels[0] {
		if maxBytes > 0 {
			maxBytes -= preloadFile(s.options.FS, s.options.FS.PathJoin(s.options.Directory, table.BackingSSTNum.String()+".sst"), buffer, maxBytes)
		}
	}
}

func preloadFile(files vfs.FS, path string, buffer []byte, maxBytes int64) (readBytes int64) {
	file, err := files.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return 0
	}
	defer file.Close()
	for count := 0; readBytes < maxBytes && err == nil; readBytes += int64(count) {
		count, err = file.ReadAt(buffer, readBytes)
	}
	return readBytes
}
