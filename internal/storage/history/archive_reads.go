package history

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxArchiveReadCount bounds the background workers of a node that an unresponsive archive can occupy.
	MaxArchiveReadCount = 8
	// maxArchiveReadWait is how long a read waits for one of those in progress to end.
	maxArchiveReadWait = time.Second
)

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
