package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// deltaInterval is the time after which the leader's next tick ends a delta.
	deltaInterval = 75 * time.Millisecond
	// In an overload, with more than one pending transaction for each changeBytesPerPending of changes, it is
	// maxDeltaInterval. The shard would otherwise find execution cheaper than the delta, which deepens the overload.
	maxDeltaInterval        = deltaTimeout * 2 / 5
	changeBytesPerPending   = 1 << 10
	minOverloadPendingCount = 256
	// A delta ends sooner once its changes have minDeltaBytes, which bounds a follower's task, and
	// changesPerStateByte times the size of the protocol state, which every delta repeats.
	minDeltaBytes       = 256 << 10
	changesPerStateByte = 4
	// maxDeltaBytes is the size above which a delta is not sent.
	maxDeltaBytes = 8 << 20
)

// deltaSender is the leader's state of the delta that its shard is recording.
type deltaSender struct {
	isRecording bool
	// startIndex is that of the entry before the delta's first.
	startIndex uint64
	startTime  time.Duration
	// needsExecution is true if an entry has an effect outside the shard, which a delta does not hold.
	needsExecution bool
	// stateBytes is about the size of the protocol state in the previous delta.
	stateBytes int
	frame      []byte
}

// startDelta starts to record the next entries if the replica leads and has followers.
func (s *Server) startDelta() {
	sender := &s.deltaSender
	sender.isRecording = s.leadership != 0 && s.options.Followers != nil && s.options.Followers.HasFollowers(s.id)
	sender.startIndex, sender.startTime, sender.needsExecution = s.appliedIndex, s.options.Runtime.MonotonicTime(), false
	s.shard.ResetDelta(sender.isRecording)
}

// sendDeltaIfFull follows each entry.
func (s *Server) sendDeltaIfFull() {
	sender := &s.deltaSender
	limitBytes := min(max(minDeltaBytes, changesPerStateByte*sender.stateBytes), maxDeltaBytes/2)
	if sender.isRecording && (sender.needsExecution || s.shard.HasSplit() || s.shard.GetDeltaBytes() >= limitBytes) {
		s.sendDelta()
	}
}

func (s *Server) sendDeltaIfDue(now time.Duration) {
	interval := deltaInterval
	if s.shard.PendingCount() > max(minOverloadPendingCount, s.shard.GetDeltaBytes()/changeBytesPerPending) {
		interval = maxDeltaInterval
	}
	if now-s.deltaSender.startTime >= interval && !s.isSplitting {
		s.sendDelta()
	}
}

// sendDelta sends the shard's ID, the indexes before and after the recorded entries, and their delta.
// Without a delta, the frame tells the followers not to wait for one.
func (s *Server) sendDelta() {
	if sender := &s.deltaSender; sender.isRecording && s.appliedIndex > sender.startIndex {
		frame := codec.AppendUint(codec.AppendUint(codec.AppendUint(sender.frame[:0], uint64(s.id)), sender.startIndex), s.appliedIndex)
		if !sender.needsExecution {
			if withDelta := s.shard.AppendDelta(frame); len(withDelta) <= maxDeltaBytes {
				frame = withDelta
			}
		}
		sender.frame, sender.stateBytes = frame, len(frame)-s.shard.GetDeltaBytes()
		s.options.Followers.SendDelta(s.id, frame)
	}
	s.startDelta()
}
