package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/routing"
)

const (
	// tickInterval is the period of the leader's timer, and of the logged ticks of a busy shard.
	tickInterval = 50 * time.Millisecond
	// idleTickInterval is the period of the logged ticks of a shard that waits for nothing. It is also
	// the most that one tick counts, so that a leader that was paused does not expire sessions and
	// peers whose messages are only waiting in its queues.
	idleTickInterval = 250 * time.Millisecond
)

// tickState is the leader's state of the logged ticks, through which timeouts become replicated inputs.
type tickState struct {
	lastTime time.Duration
	inFlight bool
}

// startTicks runs the timer of the present period of leadership.
func (s *Server) startTicks() {
	s.ticks = tickState{lastTime: s.options.Runtime.MonotonicTime()}
	leadership := s.leadership
	var onTimer func()
	onTimer = func() {
		if s.leadership == leadership {
			s.runTask(s.runTick)
			s.queue.PostAfter(tickInterval, onTimer)
		}
	}
	s.queue.PostAfter(tickInterval, onTimer)
}

func (s *Server) runTick() {
	now := s.options.Runtime.MonotonicTime()
	if elapsed := now - s.ticks.lastTime; !s.ticks.inFlight && (elapsed >= idleTickInterval || s.shard.IsBusy()) {
		s.ticks = tickState{lastTime: now, inFlight: true}
		kind := inputTick
		if s.shard.AreRenewalsDelayed() {
			kind = inputGraceTick
		}
		s.intake.addControlInput(kind, uint64(min(elapsed, idleTickInterval).Milliseconds()))
	}
	s.transmitter.Tick(now)
	s.retryAllParkedReads()
	s.failWaitingCalls(now, routing.StatusDeadlineExceeded)
	s.replies.deliver(s.intake)
	s.sendDeltaIfDue(now)
}
