package transport

import (
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

// undeferredBytes of one service are worth a write of their own.
const undeferredBytes = 2 * chunkBytes

// FollowRounds makes calls, replies, channel packets and relayed frames wait for the rounds of scheduler. They leave earlier with
// any other frame for the same peer.
func (t *Transport) FollowRounds(scheduler *round.Scheduler) { t.rounds.Store(scheduler) }

// writeSchedule says when the writer of a link takes the queued frames. link.mutex guards it.
type writeSchedule struct {
	// isDue is set from the request of a write until the writer has taken all frames.
	isDue bool
	// isDeferred is set while a call of deferredTask, which is link.writeDeferredFrames, waits for a round.
	isDeferred   bool
	deferredTask func()
}

// scheduleWrite is called with mutex held, after a frame of service was queued.
func (l *link) scheduleWrite(service platform.Service) {
	phase := round.PhaseSend
	switch service {
	case platform.ServiceStamp:
		return
	case platform.ServiceCall, platform.ServiceReply, platform.ServiceChannel:
	case platform.ServiceRelay:
		phase = round.PhaseRelay
	default:
		l.requestWrite()
		return
	}
	s := &l.schedule
	if !s.isDue && !s.isDeferred {
		s.isDeferred = l.transport.rounds.Load().Defer(phase, s.deferredTask)
	}
	if !s.isDeferred || l.queues[service].byteCount >= undeferredBytes {
		l.requestWrite()
	}
}

// requestWrite is called with mutex held.
func (l *link) requestWrite() {
	if l.schedule.isDue = true; l.connection != nil {
		l.connection.wakeWriter()
	}
}

// writeDeferredFrames writes on the scheduler's goroutine if it can. Waking a goroutine for each peer would also wake threads.
func (l *link) writeDeferredFrames() {
	l.mutex.Lock()
	connection, isDue := l.connection, l.hasFrames()
	l.schedule.isDeferred, l.schedule.isDue = false, isDue
	l.mutex.Unlock()
	if isDue && connection != nil && !connection.tryWriteFrames() {
		connection.signalWriter()
	}
}
