package round

import "time"

const (
	// minPollingInterval is the shortest round in which two cycles are fewer than a loop's own timer gives.
	minPollingInterval = 1500 * time.Microsecond
	readMargin         = 150 * time.Microsecond
)

// PollTimer gives an event loop two cycles in a round: one that ends just before PhaseSend, for the requests, and one at
// PhasePropose, for the responses. It belongs to the loop's goroutine.
type PollTimer struct {
	scheduler *Scheduler
	wakeups   chan struct{}
	closed    <-chan struct{}
	// lead is the time by which the first cycle precedes PhaseSend. It approaches the 94th percentile of that cycle's reads.
	lead         time.Duration
	wasReadCycle bool
}

// NewPollTimer returns a PollTimer that waits no longer than until closed is.
func (s *Scheduler) NewPollTimer(closed <-chan struct{}) *PollTimer {
	return &PollTimer{scheduler: s, wakeups: make(chan struct{}, 1), closed: closed, lead: 500 * time.Microsecond}
}

// WaitForCycle is eventloop.Loop.WaitForCycle.
func (t *PollTimer) WaitForCycle(readTime time.Duration) (hasWaited bool) {
	s := t.scheduler
	if s.GetInterval() < minPollingInterval {
		return false
	}
	s.mutex.Lock()
	interval := time.Duration(s.interval.Load())
	if interval == 0 {
		s.mutex.Unlock()
		return false
	}
	sendDelay, proposeDelay := s.getDelay(PhaseSend), s.getDelay(PhasePropose)
	s.mutex.Unlock()
	if t.wasReadCycle && readTime+readMargin > t.lead {
		t.lead = min(t.lead+t.lead/8, interval/3)
	} else if t.wasReadCycle {
		t.lead -= t.lead / 128
	}
	readDelay := sendDelay - t.lead
	if readDelay <= 0 || t.wasReadCycle && readDelay < interval/4 {
		readDelay += interval
	}
	t.wasReadCycle = readDelay < proposeDelay
	s.queue.PostAfter(min(readDelay, proposeDelay), func() { t.wakeups <- struct{}{} })
	select {
	case <-t.wakeups:
	case <-t.closed:
	}
	return true
}
