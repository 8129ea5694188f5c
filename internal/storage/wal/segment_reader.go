package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// segmentReader reads whole segments for Open. The log is written past the page cache, so each read reaches the disk. Only one
// is in progress at a time: more gain nothing, and delay the syncs of other nodes on that disk.
type segmentReader struct {
	segments   *segmentPool
	files      vfs.FS
	readsAhead bool
	// data is the last result of readSegment.
	data []byte
	// ahead is the read of the following segment, or nil.
	ahead *segmentRead
}

// segmentRead is a read on another goroutine, to which data and err belong until done is closed.
type segmentRead struct {
	number uint64
	done   chan struct{}
	data   []byte
	err    error
}

// readSegment returns the result of ReadDurableFile for a segment. The data is valid until the next call.
func (r *segmentReader) readSegment(number uint64) (_ []byte, err error) {
	var unused []byte
	if read := r.finishReadAhead(); read != nil && read.number == number {
		unused, r.data, err = r.data, read.data, read.err
	} else {
		r.data, err = ReadDurableFile(r.files, r.segments.getPath(number), r.data)
	}
	if r.readsAhead && number < r.segments.last {
		read, path := &segmentRead{number: number + 1, done: make(chan struct{})}, r.segments.getPath(number+1)
		r.ahead = read
		go func() {
			defer close(read.done)
			read.data, read.err = ReadDurableFile(r.files, path, unused)
		}()
	}
	return r.data, err
}

// finishReadAhead waits for the read in progress and returns it, or nil if there is none.
func (r *segmentReader) finishReadAhead() *segmentRead {
	read := r.ahead
	if r.ahead = nil; read != nil {
		<-read.done
	}
	return read
}
