// Package pacing spreads a node's deferrable work over time.
package pacing

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// MaxUrgency is the urgency of a task that is not delayed.
	MaxUrgency = 64
	// maxStepDuration bounds the charge for one step. A longer one was blocked or preempted.
	maxStepDuration = 10 * time.Millisecond
	// minDelay is the shortest delay that is worth a timer. Shorter ones accumulate.
	minDelay  = 2 * time.Millisecond
	busyDelay = 8 * time.Millisecond
)

// Budget limits the tasks that share it to a number of cores in total. A task works in steps of about a
// millisecond, and waits after each.
//
// The shards of a node have equal load, so their merges and compactions become due in the same second.
// Without a common limit they take every core for as long as they last, which grows with the data.
//
// A task that falls behind raises its urgency from 0. Each increment doubles its speed, so a budget that is too
// small never leaves an unbounded backlog. A Budget is safe for concurrent use.
type Budget struct {
	// IsBusy, if it is set before the first step, slows the tasks of urgency 0 further while it returns true.
	IsBusy func() bool
	// IsDiskSlow, if it is set before the first step, multiplies the charge for the steps of urgency 0 while it returns true.
	IsDiskSlow func() bool

	runtime   platform.Runtime
	timers    platform.Queue
	coreCount float64

	mutex sync.Mutex
	// nextStepTime is when the steps so far will have used no more than coreCount on average.
	nextStepTime time.Duration
}

// NewBudget returns a budget of coreCount cores, which is positive.
func NewBudget(runtime platform.Runtime, coreCount float64) *Budget {
	return &Budget{runtime: runtime, timers: runtime.NewQueue("pacing"), coreCount: coreCount}
}

// BeginStep returns the startTime of a step that begins now.
func (b *Budget) BeginStep() (startTime time.Duration) { return b.runtime.MonotonicTime() }

// EndStep charges the step that began at startTime, and returns the delay before the task's next step.
func (b *Budget) EndStep(startTime time.Duration, urgency int) time.Duration {
	now := b.runtime.MonotonicTime()
	duration, isBusy := min(now-startTime, maxStepDuration), urgency == 0 && b.IsBusy != nil && b.IsBusy()
	charge := duration >> urgency
	if urgency == 0 && b.IsDiskSlow != nil && b.IsDiskSlow() {
		charge *= slowDelayFactor
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.nextStepTime = max(b.nextStepTime, now-duration) + time.Duration(float64(charge)/b.coreCount)
	if delay := (b.nextStepTime - now) >> urgency; isBusy {
		return max(delay, busyDelay)
	} else if delay >= minDelay {
		return delay
	}
	return 0
}

// ScheduleStep calls EndStep, and after the delay startNextStep, which must not block. A nil Budget
// has no delay.
func (b *Budget) ScheduleStep(startTime time.Duration, urgency int, startNextStep func()) {
	if b == nil {
		startNextStep()
	} else if delay := b.EndStep(startTime, urgency); delay > 0 {
		b.timers.PostAfter(delay, startNextStep)
	} else {
		startNextStep()
	}
}
