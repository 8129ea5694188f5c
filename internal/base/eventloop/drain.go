package eventloop

import (
	"sync/atomic"
	"time"
)

// minDrainSampleInterval is how long a write must wait before it counts as blocked.
const minDrainSampleInterval = 100 * time.Millisecond

// drainCounter measures what a peer reads while a write is blocked. The write itself does not show that: Linux continues
// it only once a third of a send buffer of megabytes is free. Socket.mutex guards the fields that are not atomic.
type drainCounter struct {
	// writeSequence is odd during a write, which on an attached socket lasts while it has unsent bytes.
	writeSequence atomic.Uint64
	drainedBytes  int64

	sampleTime        time.Time
	sampledSequence   uint64
	sampledQueueBytes int
}

// CountDrainedBytes returns a sum that grows if the peer reads while one write is blocked from one call to the next.
// It is safe for concurrent use, except with Loop.Attach.
func (s *Socket) CountDrainedBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	drain := &s.drain
	sequence := drain.writeSequence.Load()
	if sequence%2 == 0 || s.isClosed || time.Since(drain.sampleTime) < minDrainSampleInterval {
		return drain.drainedBytes
	}
	queueBytes := s.getSendQueueBytes()
	if sequence == drain.sampledSequence {
		drain.drainedBytes += int64(max(0, drain.sampledQueueBytes-queueBytes))
	}
	drain.sampleTime, drain.sampledSequence, drain.sampledQueueBytes = time.Now(), sequence, queueBytes
	return drain.drainedBytes
}
