// Package handshakes bounds the accepted connections of a port that have not authenticated yet.
package handshakes

import (
	"container/list"
	"math"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"
)

const (
	pollInterval = time.Millisecond
	// A reserve of 1/reserveDivisor of Limiter.MaxActiveCount is for the sources that have fewer than reservedSourceCount active connections.
	reserveDivisor, reservedSourceCount = 4, 16
	// ipv6SourceBits is the length of the prefix that one host may have.
	ipv6SourceBits = 64
)

// GetDescriptorLimit returns how many files and sockets the process may have open. That can change while it runs.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(limit.Cur, math.MaxInt32))
}

// Limiter serves a bounded number of unauthenticated connections, and closes the oldest to serve another. The excess waits here,
// where the IP addresses take turns, and not in the kernel's backlog, where one address would delay all others. It is safe for concurrent use.
type Limiter struct {
	// GetMaxCount returns the most connections, active and waiting, which is at least 1.
	GetMaxCount func() int
	// MaxActiveCount is the number of connections that are served at once, whatever their source.
	MaxActiveCount int
	// MinAge is the age below which no active connection is closed. Without it, no handshake of a large burst would finish.
	MinAge time.Duration
	// MinSilence replaces MinAge for a connection between Handshake.BeginSilence and Handshake.EndSilence. It is shorter,
	// so that such connections do not keep others waiting.
	MinSilence time.Duration

	mutex sync.Mutex
	// Both lists hold *Handshake, the oldest first.
	active, silent list.List
	sources        map[netip.Prefix]*source
	// turns holds each *source that has waiting connections, in round-robin order.
	turns        list.List
	waitingCount int
	isPolling    bool
}

// source holds the connections of one host.
type source struct {
	prefix      netip.Prefix
	activeCount int
	// waiting holds the oldest first.
	waiting     []*Handshake
	turnElement *list.Element
	// isFailing is set if the last connection that stopped being active had not authenticated.
	isFailing bool
}

// Handshake is a connection that a Limiter counts.
type Handshake struct {
	limiter                      *Limiter
	source                       *source
	startTime, silenceTime       time.Time
	start                        func(*Handshake)
	closeConnection              func()
	activeElement, silentElement *list.Element
}

func getSourcePrefix(address net.Addr) (prefix netip.Prefix) {
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP {
		ip := tcpAddress.AddrPort().Addr().Unmap()
		prefix, _ = ip.Prefix(min(ip.BitLen(), ipv6SourceBits))
	}
	return prefix
}

// AddConnection counts a connection from address until Handshake.Release is called. It calls start once the connection may be served,
// unless it has closed it before. start must not block. While the limiter is full, AddConnection blocks for up to MinAge.
func (l *Limiter) AddConnection(address net.Addr, closeConnection func(), start func(*Handshake)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.active.Len()+l.waitingCount >= l.GetMaxCount() {
		if failing := l.findFailingSource(); failing != nil {
			l.runUnlocked(l.takeWaiting(failing).closeConnection)
		} else {
			l.evictOrSleep()
		}
	}
	prefix := getSourcePrefix(address)
	owner := l.sources[prefix]
	if owner == nil {
		if owner = (&source{prefix: prefix}); l.sources == nil {
			l.sources = map[netip.Prefix]*source{}
		}
		l.sources[prefix] = owner
	}
	handshake := &Handshake{limiter: l, source: owner, start: start, closeConnection: closeConnection}
	if len(owner.waiting) == 0 && l.hasSlot(owner) {
		l.activateHandshake(handshake)
		return
	}
	if owner.waiting, l.waitingCount = append(owner.waiting, handshake), l.waitingCount+1; owner.turnElement == nil {
		owner.turnElement = l.turns.PushBack(owner)
	}
	if !l.isPolling {
		l.isPolling = true
		go l.serveWaiting()
	}
}

func (l *Limiter) runUnlocked(task func()) {
	l.mutex.Unlock()
	defer l.mutex.Lock()
	task()
}

func (l *Limiter) hasSlot(owner *source) bool {
	excessCount := l.active.Len() - l.MaxActiveCount
	return excessCount < 0 || excessCount < l.MaxActiveCount/reserveDivisor && owner.activeCount < reservedSourceCount
}

func (l *Limiter) activateHandshake(h *Handshake) {
	h.startTime, h.activeElement = time.Now(), l.active.PushBack(h)
	h.source.activeCount++
	l.runUnlocked(func() { h.start(h) })
}

// serveWaiting runs until no connection waits.
func (l *Limiter) serveWaiting() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.waitingCount > 0 {
		turn := l.turns.Front()
		for turn != nil && !l.hasSlot(turn.Value.(*source)) {
			turn = turn.Next()
		}
		if turn == nil {
			l.evictOrSleep()
		} else {
			l.turns.MoveToBack(turn)
			l.activateHandshake(l.takeWaiting(turn.Value.(*source)))
		}
	}
	l.isPolling = false
}

// takeWaiting removes the oldest waiting connection of owner.
func (l *Limiter) takeWaiting(owner *source) *Handshake {
	oldest := owner.waiting[0]
	owner.waiting[0], owner.waiting, l.waitingCount = nil, owner.waiting[1:], l.waitingCount-1
	if len(owner.waiting) == 0 {
		removeElement(&l.turns, &owner.turnElement)
	}
	return oldest
}

// findFailingSource returns the source with the most waiting connections among those that fail to authenticate, or nil.
// It leaves each source one, so that takeWaiting does not empty it. The burst of a source that authenticates loses no connection.
func (l *Limiter) findFailingSource() (found *source) {
	maxCount := 1
	for turn := l.turns.Front(); turn != nil; turn = turn.Next() {
		if candidate := turn.Value.(*source); candidate.isFailing && len(candidate.waiting) > maxCount {
			found, maxCount = candidate, len(candidate.waiting)
		}
	}
	return found
}

func (l *Limiter) evictOrSleep() {
	if evicted := l.findEvictable(); evicted != nil {
		l.removeActive(evicted, false)
		l.runUnlocked(evicted.closeConnection)
	} else {
		l.runUnlocked(func() { time.Sleep(pollInterval) })
	}
}

func (l *Limiter) findEvictable() *Handshake {
	if element := l.silent.Front(); element != nil && time.Since(element.Value.(*Handshake).silenceTime) >= l.MinSilence {
		return element.Value.(*Handshake)
	}
	if element := l.active.Front(); element != nil && time.Since(element.Value.(*Handshake).startTime) >= l.MinAge {
		return element.Value.(*Handshake)
	}
	return nil
}

// BeginSilence records that the server has begun to wait for the connection's first message. Call it at most once.
func (h *Handshake) BeginSilence() {
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	if h.activeElement != nil {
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
func (h *Handshake) Release(isAuthenticated bool) {
	h.limiter.mutex.Lock()
	defer h.limiter.mutex.Unlock()
	if h.activeElement != nil {
		h.limiter.removeActive(h, isAuthenticated)
	}
}

func (l *Limiter) removeActive(h *Handshake, isAuthenticated bool) {
	removeElement(&l.active, &h.activeElement)
	removeElement(&l.silent, &h.silentElement)
	owner := h.source
	if owner.activeCount, owner.isFailing = owner.activeCount-1, !isAuthenticated; owner.activeCount+len(owner.waiting) == 0 {
		delete(l.sources, owner.prefix)
	}
}

func removeElement(elements *list.List, element **list.Element) {
	if *element != nil {
		elements.Remove(*element)
		*element = nil
	}
}
