package history

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxOpenSegmentCount bounds the segment files that a log keeps open for reading.
const maxOpenSegmentCount = 64

// openSegment is a segment's file that is closed when its last reference is released.
type openSegment struct {
	number         uint64
	file           vfs.File
	referenceCount atomic.Int32
}

func (s *openSegment) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.file.Close()
	}
}

// segmentReader reads pages from segment files. It is safe for concurrent use.
type segmentReader struct {
	pagesPerSegment uint64
	openFile        func(number uint64) (vfs.File, error)

	mutex sync.Mutex
	// recent is in order of use, the most recent last.
	recent   []*openSegment
	isClosed bool
}

// readPages fills buffer with the unverified pages from firstPage on, which are all in one segment.
func (r *segmentReader) readPages(buffer []byte, firstPage uint64) error {
	number := firstPage / r.pagesPerSegment
	segment, err := r.acquireSegment(number)
	if err == nil {
		err = readExactly(segment.file, buffer, int64(firstPage%r.pagesPerSegment)*pageBytes)
		segment.release()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", makeSegmentName(number), err)
	}
	return nil
}

// prefetchPage is a hint, so it leaves any error to readPages.
func (r *segmentReader) prefetchPage(number uint64) {
	if segment, err := r.acquireSegment(number / r.pagesPerSegment); err == nil {
		_ = segment.file.Prefetch(int64(number%r.pagesPerSegment)*pageBytes, pageBytes)
		segment.release()
	}
}

func (r *segmentReader) acquireSegment(number uint64) (*openSegment, error) {
	if segment := r.findOpenSegment(number); segment != nil {
		return segment, nil
	}
	file, err := r.openFile(number)
	if err != nil {
		return nil, err
	}
	segment := &openSegment{number: number, file: file}
	segment.referenceCount.Store(2)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.recent = append(r.recent, segment); len(r.recent) > maxOpenSegmentCount || r.isClosed {
		r.recent[0].release()
		r.recent = slices.Delete(r.recent, 0, 1)
	}
	return segment, nil
}

func (r *segmentReader) findOpenSegment(number uint64) *openSegment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, segment := range slices.Backward(r.recent) {
		if segment.number == number {
			r.recent = append(slices.Delete(r.recent, index, index+1), segment)
			segment.referenceCount.Add(1)
			return segment
		}
	}
	return nil
}

// closeFiles closes the open files once they are idle. With isFinal, no file is kept open afterwards.
func (r *segmentReader) closeFiles(isFinal bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, segment := range r.recent {
		segment.release()
	}
	r.recent, r.isClosed = nil, r.isClosed || isFinal
}
