package history

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// MaxArchiveReadCount bounds the background workers of a node that an unresponsive archive can occupy.
	MaxArchiveReadCount = 8
	// maxArchiveReadWait is how long a read waits for one of those in progress to end.
	maxArchiveReadWait = time.Second
)

// runConcurrently calls task for the indexes below count, and returns the first error. It starts none after an error.
func (a *Archive) runConcurrently(count int, task func(index int) error) (err error) {
	if count == 1 || a.MaxConcurrentCallCount == 0 {
		for index := 0; err == nil && index < count; index++ {
			err = task(index)
		}
		return err
	}
	var group errgroup.Group
	var hasFailed atomic.Bool
	group.SetLimit(a.MaxConcurrentCallCount)
	for index := range count {
		group.Go(func() (err error) {
			if !hasFailed.Load() {
				err = task(index)
				hasFailed.CompareAndSwap(false, err != nil)
			}
			return err
		})
	}
	return group.Wait()
}

// runReads is runConcurrently for the reads of a query, which count as one toward MaxArchiveReadCount.
func (a *Archive) runReads(count int, read func(index int) error) error {
	if err := a.readLimiter.beginRead(); err != nil {
		return err
	}
	defer a.readLimiter.endRead()
	return a.runConcurrently(count, read)
}

// readObject fills buffer from offset on. Its errors wrap ErrArchiveUnavailable.
func (a *Archive) readObject(name string, buffer []byte, offset int64) error {
	output := bytes.NewBuffer(make([]byte, 0, len(buffer)+bytes.MinRead))
	err := a.Store.ReadObject(name, offset, int64(len(buffer)), output)
	cause := ErrArchiveUnavailable
	switch clear(buffer[copy(buffer, output.Bytes()):]); {
	case err == nil:
		return nil
	case errors.Is(err, ErrTruncatedObject):
		cause = errDamagedObject
	case errors.Is(err, fs.ErrNotExist):
		cause = errMissingObject
	}
	return fmt.Errorf("%w: object %s: %s", cause, name, err.Error())
}

// readPages fills buffer with the pages of segment from firstPage on. It verifies them, so that a damaged object is not taken
// for a corrupt replica: all replicas share the object, and rebuilding one would not help.
func (a *Archive) readPages(segment archivedSegment, buffer []byte, firstPage uint64) error {
	name := segment.getObjectName()
	if err := a.readObject(name, buffer, int64(firstPage-segment.firstPage)*pageBytes); err != nil {
		return err
	}
	if err := verifyPages(buffer, firstPage); err != nil {
		return fmt.Errorf("%w: object %s: %s", errDamagedObject, name, err.Error())
	}
	return nil
}

// readLimiter admits the reads of an archive in the order of their arrival. The zero value is ready.
type readLimiter struct {
	initialization sync.Once
	reads          chan struct{}
	// isStalled is true from a wait that timed out until a read ends. Further reads then fail without waiting.
	isStalled atomic.Bool
}

// beginRead blocks for up to maxArchiveReadWait. Unless it fails, the caller calls endRead.
func (l *readLimiter) beginRead() error {
	l.initialization.Do(func() { l.reads = make(chan struct{}, MaxArchiveReadCount) })
	select {
	case l.reads <- struct{}{}:
		return nil
	default:
	}
	if !l.isStalled.Load() {
		select {
		case l.reads <- struct{}{}:
			return nil
		case <-time.After(maxArchiveReadWait):
			l.isStalled.Store(true)
		}
	}
	return fmt.Errorf("%w: %d reads are in progress, and none has ended for %v", ErrArchiveUnavailable, MaxArchiveReadCount, maxArchiveReadWait)
}

func (l *readLimiter) endRead() {
	l.isStalled.Store(false)
	<-l.reads
}
