package shardserver

import (
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/storage/store"
)

// sharedSnapshot is a snapshot that an export can keep beyond the query that got it.
type sharedSnapshot struct {
	*store.Snapshot
	// retainCount counts the calls of retain that have not been released.
	retainCount atomic.Int64
}

func (s *sharedSnapshot) retain() (release func()) {
	s.retainCount.Add(1)
	return func() { _ = s.Close() } // It was only read.
}

// Close closes the snapshot at its last use.
func (s *sharedSnapshot) Close() error {
	if s.retainCount.Add(-1) >= 0 {
		return nil
	}
	return s.Snapshot.Close()
}
