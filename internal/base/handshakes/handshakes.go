// Package handshakes bounds the accepted connections of a port that have not authenticated yet.
package handshakes

import (
	"container/list"
	"math"
	"sync"
	"syscall"
	"time"
)

const pollInterval = time.Millisecond

// GetDescriptorLimit returns how many files and sockets the process may have open. That can change while it runs.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Limiter closes the oldest unauthenticated connection to admit a new one, so silent connections cannot keep others out.
// It is safe for concurrent use.
type Limiter struct {
	// GetMaxCount returns the most unauthenticated connections, which is at least 1.
	GetMaxCount func() int
	// MinAge is the age below which no connection is closed. Without it, no handshake of a large burst would finish.
	MinAge time.Duration

	mutex   sync.Mutex
	pending list.List
}

type handshake struct {
	startTime       time.Time
	closeConnection func()
}

// AddConnection counts a connection until release is called, which may be repeated. It blocks for up to MinAge.
func (l *Limiter) AddConnection(closeConnection func()) (release func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.pending.Len() >= l.GetMaxCount() {
		oldest := l.pending.Front().Value.(handshake)
		isEvicted := time.Since(oldest.startTime) >= l.MinAge
		if isEvicted {
			l.pending.Remove(l.pending.Front())
		}
		l.mutex.Unlock()
		if isEvicted {
			oldest.closeConnection()
		} else {
			time.Sleep(pollInterval)
		}
		l.mutex.Lock()
	}
	element := l.pending.PushBack(handshake{time.Now(), closeConnection})
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.pending.Remove(element)
	}
}
