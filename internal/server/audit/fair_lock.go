package audit

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// fairLock is a mutex for which each credential has at most one contender. The oldest call of a credential
// therefore waits for at most one call of each other credential.
type fairLock struct {
	shared *semaphore.Weighted

	mutex           sync.Mutex
	credentialLocks map[uint64]*credentialLock
}

// credentialLock selects the contender of a credential. It exists while callCount calls hold it or wait for it.
type credentialLock struct {
	*semaphore.Weighted
	callCount int
}

func newFairLock() *fairLock {
	return &fairLock{shared: semaphore.NewWeighted(1), credentialLocks: map[uint64]*credentialLock{}}
}

// acquireLock blocks until the caller holds the lock, or returns the error of ctx.
func (l *fairLock) acquireLock(ctx context.Context, credentialID uint64) (releaseLock func(), err error) {
	own := l.addCalls(credentialID, 1)
	if err = own.Acquire(ctx, 1); err == nil {
		if err = l.shared.Acquire(ctx, 1); err != nil {
			own.Release(1)
		}
	}
	if err != nil {
		l.addCalls(credentialID, -1)
		return nil, err
	}
	return func() {
		l.shared.Release(1)
		own.Release(1)
		l.addCalls(credentialID, -1)
	}, nil
}

// addCalls adds change to the callCount of credentialID, and returns its lock.
func (l *fairLock) addCalls(credentialID uint64, change int) *credentialLock {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.credentialLocks[credentialID]
	if own == nil {
		own = &credentialLock{Weighted: semaphore.NewWeighted(1)}
		l.credentialLocks[credentialID] = own
	}
	if own.callCount += change; own.callCount == 0 {
		delete(l.credentialLocks, credentialID)
	}
	return own
}
