package reservation

import (
	"sync"
	"sync/atomic"
	"time"
)

// Options configures a Class.
type Options struct {
	Limit Limit
	// GetTime returns a monotonic time.
	GetTime func() time.Duration
	// StallTimeout is the time after Reservation.BeginWait from which a holder is stalled.
	StallTimeout time.Duration
	// OldestStallTimeout, unless it is 0, replaces StallTimeout for the oldest holder. Slow holders could otherwise evict each
	// other indefinitely.
	OldestStallTimeout time.Duration
	// IsPreemptible also evicts a holder that makes progress, for a credential that then still holds no more than the holder's.
	IsPreemptible bool
}

// Class is a resource whose reservations can wait and be evicted. It is safe for concurrent use.
type Class struct {
	options Options

	mutex sync.Mutex
	usage Usage
	// evictable has the holders with an OnEviction, in the order of their grants.
	evictable []*Reservation
	queue     fairQueue
}

// NewClass returns a Class of which nothing is reserved.
func NewClass(options Options) *Class { return &Class{options: options} }

type state uint8

const (
	stateIdle state = iota
	stateQueued
	stateHeld
	stateEvicted
)

// Reservation is an amount that an owner holds or waits for. It belongs to one Class, and can be used again after Release.
// The callbacks run under the mutex of the Class, so they must neither block nor call it.
type Reservation struct {
	Owner Owner
	// OnGrant, if set, is called when the reservation leaves the queue as a holder.
	OnGrant func()
	// OnEviction, if set, must make the holder free its resources. The Class has already released the amount.
	OnEviction func()
	// IsUrgent queues the reservation before the others of its credential.
	IsUrgent bool

	amount int
	state  state
	// round orders a queued reservation in its lane.
	round uint64
	// waitTime is 1 plus the argument of BeginWait, or 0.
	waitTime atomic.Int64
}

// BeginWait notes that the holder waits for its peer from now until EndWait. Another call reports progress.
func (r *Reservation) BeginWait(now time.Duration) { r.waitTime.Store(int64(now) + 1) }

// EndWait undoes BeginWait.
func (r *Reservation) EndWait() { r.waitTime.Store(0) }

// TryReserve makes the unused r a holder of amount, if that fits at once or after evictions. It is for a class without a queue.
func (c *Class) TryReserve(r *Reservation, amount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.amount = amount
	if !c.makeCapacity(r) {
		return false
	}
	c.addHolder(r)
	return true
}

// Reserve queues r for amount unless it is queued, and reports whether it is a holder. amount must fit an empty class.
// A waiting owner repeats the call, because only a call evicts the holders that have stalled meanwhile.
//
// A holder grows to amount without waiting, since two that waited for each other would deadlock.
func (c *Class) Reserve(r *Reservation, amount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case r.state == stateHeld && amount > r.amount:
		c.usage.AddAmount(r.Owner, amount-r.amount)
		r.amount = amount
	case r.state == stateIdle && c.queue.waitingCount == 0 && c.usage.HasCapacity(r.Owner, amount, &c.options.Limit):
		r.amount, c.queue = amount, fairQueue{}
		c.addHolder(r)
	case r.state == stateIdle:
		r.amount, r.state = amount, stateQueued
		c.queue.addReservation(r)
	}
	c.serveQueue()
	return r.state == stateHeld
}

// Release ends the wait of r or returns its amount. It may be called in any state.
func (c *Class) Release(r *Reservation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch r.state {
	case stateQueued:
		c.queue.removeReservation(r)
	case stateHeld:
		c.removeHolder(r)
	case stateIdle, stateEvicted:
	}
	r.state = stateIdle
	c.serveQueue()
}

// Stats is a reading of a Class.
type Stats struct{ HeldAmount, WaitingCount int }

// GetStats returns the current state.
func (c *Class) GetStats() Stats {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Stats{c.usage.GetTotalAmount(), c.queue.waitingCount}
}

// serveQueue grants reservations in the order of the credentials' turns. A credential that holds something is passed while
// its next one does not fit. Any other ends the scan, so that small reservations cannot starve a large one.
func (c *Class) serveQueue() {
	for index := 0; index < len(c.queue.lanes) && c.queue.waitingCount > 0; {
		switch first := c.queue.lanes[index].getFirst(); {
		case first != nil && c.makeCapacity(first):
			c.queue.finishTurn(index)
			if c.addHolder(first); first.OnGrant != nil {
				first.OnGrant()
			}
		case first != nil && c.usage.GetCredentialAmount(first.Owner) == 0:
			return
		default:
			index++
		}
	}
}
