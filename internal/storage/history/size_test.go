package history

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A task that is already running jobs writes and removes a full buffer as soon as its job is queued.
func TestSizeIsEstimatedWhileBuffersAreReplaced(t *testing.T) {
	const pageCount = 4000
	system := platform.NewSystem(func(err error) { t.Error(err) })
	defer system.Stop()
	log, err := Open(Options{FS: vfs.NewMem(), Directory: "history", SegmentBytes: 2 * pageBytes, Runtime: system}, nil)
	requireNoError(t, err)
	var isFinished atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for previousBytes := uint64(0); !isFinished.Load() && !t.Failed(); {
			log.runJobs(false)
			sizeBytes := log.EstimateTotalBytes()
			if sizeBytes < previousBytes {
				t.Errorf("the estimate is %d bytes, expected at least the previous %d", sizeBytes, previousBytes)
			}
			previousBytes = sizeBytes
		}
	})
	for source := newGenerator(1, 40); log.tail.pageNumber < pageCount; {
		log.Append(source.makeRecord())
	}
	isFinished.Store(true)
	reader.Wait()
	if sizeBytes := log.EstimateTotalBytes(); sizeBytes < pageCount*pageBytes {
		t.Errorf("the estimate is %d bytes, expected at least the %d of the pages", sizeBytes, pageCount*pageBytes)
	}
	closed := make(chan struct{})
	log.Close(func() { close(closed) })
	<-closed
}
