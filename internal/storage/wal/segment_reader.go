package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// segmentReader reads whole segments for Open, in ascending order. The log is written past the page cache, so each read
// reaches the disk, and one at a time would use a fraction of its bandwidth.
type segmentReader struct {
	segments *segmentPool
	files    vfs.FS
	// reads holds the read of a segment at the index number % len(reads).
	reads []segmentRead
}

// segmentRead is the last read into one buffer. Until done is closed, data and err belong to its goroutine.
type segmentRead struct {
	number uint64
	done   chan struct{}
	data   []byte
	err    error
}

func newSegmentReader(segments *segmentPool, files vfs.FS, readAheadCount int) *segmentReader {
	return &segmentReader{segments: segments, files: files, reads: make([]segmentRead, readAheadCount+1)}
}

// readSegment returns the result of ReadDurableFile for a segment. The data is valid until the next call.
func (r *segmentReader) readSegment(number uint64) ([]byte, error) {
	count := uint64(len(r.reads))
	for next := number; next < number+count && next <= r.segments.last; next++ {
		read, path := &r.reads[next%count], r.segments.getPath(next)
		if read.number == next {
			continue
		}
		read.waitUntilDone()
		read.number, read.done = next, make(chan struct{})
		runRead := func() {
			defer close(read.done)
			read.data, read.err = ReadDurableFile(r.files, path, read.data)
		}
		if count == 1 {
			runRead()
		} else {
			go runRead()
		}
	}
	read := &r.reads[number%count]
	read.waitUntilDone()
	return read.data, read.err
}

// waitForReads returns once no read is in progress.
func (r *segmentReader) waitForReads() {
	for index := range r.reads {
		r.reads[index].waitUntilDone()
	}
}

func (r *segmentRead) waitUntilDone() {
	if r.done != nil {
		<-r.done
	}
}
