package pacing

import (
	"sync"
	"time"
)

// stepBytes take about a millisecond to process.
const stepBytes = 256 << 10

// Throttle paces a task that processes a stream of bytes on a goroutine of its own. The task must not hold
// a queue, holds a background worker only if few such tasks run at once, and cannot run in the simulator.
// It is safe for concurrent use.
type Throttle struct {
	budget     *Budget
	getUrgency func() int

	mutex      sync.Mutex
	startTime  time.Duration
	totalBytes int
}

// NewThrottle begins a task. With a nil Budget, the task is never delayed.
func (b *Budget) NewThrottle(getUrgency func() int) *Throttle {
	throttle := &Throttle{budget: b, getUrgency: getUrgency}
	if b != nil {
		throttle.startTime = b.BeginStep()
	}
	return throttle
}

// AddBytes records that the task has processed byteCount more bytes, and sleeps if that ends a step.
// A nil Throttle never sleeps.
func (t *Throttle) AddBytes(byteCount int) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.totalBytes += byteCount; t.totalBytes >= stepBytes && t.budget != nil {
		time.Sleep(t.budget.EndStep(t.startTime, t.getUrgency()))
		t.startTime, t.totalBytes = t.budget.BeginStep(), 0
	}
}
