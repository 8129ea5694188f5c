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
	// MinSilence replaces MinAge for a connection between Handshake.BeginSilence and Handshake.EndSilence. It is shorter,
	// so that such connections do not keep others waiting in the kernel's backlog.
	MinSilence time.Duration

	mutex sync.Mutex
	// Both lists hold *Handshake, the oldest first.
	pending, silent list.List
}

// Handshake is a connection that a Limiter counts.
type Handshake struct {
	limiter                       *Limiter
	startTime, silenceTime        time.Time
	closeConnection               func()
	pendingElement, silentElement *list.Element
}

// AddConnection counts a connection until Handshake.Release is called. It blocks for up to MinAge.
func (l *Limiter) AddConnection(closeConnection func()) *Handshake {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.pending.Len() >= l.GetMaxCount() {
		evicted := l.findEvictable()
		l.mutex.Unlock()
		if evicted != nil {
			evicted.Release()
			evicted.closeConnection()
		} else {
			time.Sleep(pollInterval)
		}
		l.mutex.Lock()
	}
	handshake := &Handshake{limiter: l, startTime: time.Now(), closeConnection: closeConnection}
	handshake.pendingElement = l.pending.PushBack(handshake)
	return handshake
}

func (l *Limiter) findEvictable() *Handshake {
	if element := l.silent.Front(); element != nil && time.Since(element.Value.(*Handshake).silenceTime) >= l.MinSilence {
		return element.Value.(*Handshake)
	}
	if oldest := l.pending.Front().Value.(*Handshake); time.Since(oldest.startTime) >= l.MinAge {
		return oldest
	}
	return nil
}

// BeginSilence records that the server has begun to wait for the connection's first message. Call it at most once.
func (h *Handshake) BeginSilence() {
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	if h.pendingElement != nil {
		h.silenceTime, h.silentElement = time.Now(), h.limiter.silent.PushBack(h)
	}
}

// EndSilence records that the first message is complete.
func (h *Handshake) EndSilence() {
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	removeElement(&h.limiter.silent, &h.silentElement)
}

// Release stops counting the connection. It may be repeated.
func (h *Handshake) Release() {
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	removeElement(&h.limiter.pending, &h.pendingElement)
	removeElement(&h.limiter.silent, &h.silentElement)
}

func removeElement(elements *list.List, element **list.Element) {
	if *element != nil {
		elements.Remove(*element)
		*element = nil
	}
}
