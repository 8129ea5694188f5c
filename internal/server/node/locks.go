package node

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// lockTimeout covers the exit of a killed process, which frees its memory before it closes its files.
	lockTimeout       = 10 * time.Second
	lockRetryInterval = 10 * time.Millisecond
)

// acquireLock repeats tryLock while another process holds the lock, until lockTimeout has passed or ctx ends.
func acquireLock[Lock any](ctx context.Context, tryLock func() (Lock, error)) (Lock, error) {
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	for {
		lock, err := tryLock()
		if isHeld := errors.Is(err, syscall.EAGAIN) || errors.Is(err, replica.ErrPositionInUse); !isHeld || ctx.Err() != nil {
			return lock, err
		}
		time.Sleep(lockRetryInterval)
	}
}
