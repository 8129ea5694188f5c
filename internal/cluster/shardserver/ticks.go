package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// tickInterval is the period of the leader's timer, and of the logged ticks of a busy shard.
	tickInterval = 50 * time.Millisecond
	// idleTickInterval is the period of the logged ticks of a shard that waits for nothing. It is also
	// the most that one tick counts, so that a leader that was paused does not expire sessions and
	// peers whose messages are only waiting in its queues.
	idleTickInterval = shard.MaxTickMs * time.Millisecond
	// maxBusyTickTime is the most that a tick of a busy shard counts. After a stall of this shard, its peers would
	// otherwise appear to be slow, and it would refuse new transactions or stop handing them off.
	maxBusyTickTime = 2 * tickInterval
)

// tickState is the leader's state of the logged ticks, through which timeouts become replicated inputs.
type tickState struct {
	lastTime time.Duration
	inFlight bool
	// idleTime is the length of the timer's periods since lastTime that needed no tick.
	idleTime time.Duration
}

// startTicks runs the timer of the present period of leadership.
func (s *Server) startTicks() {
	s.ticks = tickState{lastTime: s.options.Runtime.MonotonicTime()}
	s.monitor.startLeadership(s.shard)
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
	if elapsed := now - s.ticks.lastTime; !s.ticks.inFlight && (elapsed >= idleTickInterval || s.shard.IsBusy() && !s.shard.IsFrozen()) {
		elapsed = min(elapsed, idleTickInterval, s.ticks.idleTime+maxBusyTickTime)
		s.ticks = tickState{lastTime: now, inFlight: true}
		kind := inputTick
		if s.shard.AreRenewalsDelayed() {
			kind = inputGraceTick
		}
		s.logDigestInput(now)
		s.proposer.addControlInput(kind, uint64(elapsed.Milliseconds()))
		s.pingLeaderlessShards()
	} else if !s.ticks.inFlight {
		s.ticks.idleTime += tickInterval
	}
	s.logKnownRevocations()
	s.limitMemory(0)
	s.proposer.ageAccountWindows()
	s.proposer.scheduleRound()
	if s.shard.IsFrozen() {
		s.runFrozenTick()
	} else {
		s.transmitter.Tick(now)
		s.probeNextShards()
	}
	s.retryAllParkedReads()
	s.failWaitingCalls(now, routing.StatusDeadlineExceeded)
	s.flushOutput()
	s.monitor.takeSampleIfDue(s.shard, now)
}
