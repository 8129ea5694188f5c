package replica

import (
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

// roundQueue collects the machines that have something to propose, and starts the host's rounds: at round.PhasePropose, or
// at once on an idle node. It is safe for concurrent use, except where a comment says otherwise.
type roundQueue struct {
	scheduler *round.Scheduler
	// postRound posts Host.runRound to the loop.
	postRound func()

	mutex       sync.Mutex
	submitters  []func()
	isScheduled bool

	// running, which holds the submitters of the present round, and isRunning belong to the loop.
	running   []func()
	isRunning bool
}

func (q *roundQueue) initialize(scheduler *round.Scheduler, loop platform.Queue, runRound func()) {
	q.scheduler, q.postRound = scheduler, func() { loop.Post(runRound) }
}

// scheduleRound has submit, which may be nil, called in the next round.
func (q *roundQueue) scheduleRound(submit func()) {
	q.mutex.Lock()
	if submit != nil {
		q.submitters = append(q.submitters, submit)
	}
	wasScheduled := q.isScheduled
	q.isScheduled = true
	q.mutex.Unlock()
	if !wasScheduled && !q.scheduler.Defer(round.PhasePropose, q.postRound) {
		q.postRound()
	}
}

// runSubmitters is called on the loop.
func (q *roundQueue) runSubmitters() {
	q.mutex.Lock()
	q.running, q.submitters, q.isScheduled = q.submitters, q.running, false
	q.mutex.Unlock()
	for _, submit := range q.running {
		submit()
	}
	q.running = resetSlice(q.running)
}

// runRound has the machines submit their batches, and sends them all in one pass.
func (h *Host) runRound() {
	h.inbox.expectPass()
	h.rounds.runSubmitters()
	h.rounds.isRunning = true
	h.runPass()
	h.rounds.isRunning = false
}

// flushOutbox ends a pass. On a loaded node, a frame without an urgent message waits for the next round, whose appends it joins.
func (h *Host) flushOutbox() {
	if h.rounds.isRunning || h.isClosing() || h.rounds.scheduler.GetInterval() == 0 {
		h.outbox.flush()
	} else if hasDeferredFrames := h.outbox.flushUrgentFrames(); hasDeferredFrames {
		h.rounds.scheduleRound(nil)
	}
}
