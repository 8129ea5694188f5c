package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxFrameBytes is the size at which a frame is sent without waiting for the end of the pass.
const maxFrameBytes = 1 << 20

// outbox collects the messages of the host's loop into one frame for each node.
type outbox struct {
	network platform.Network
	// frames[:openCount] have a destination. The others are kept for reuse.
	frames    []outgoingFrame
	openCount int
}

type outgoingFrame struct {
	frameBuilder
	destination platform.NodeID
	isUrgent    bool
}

// isUrgent is false for the periodic messages, for which no call waits: heartbeats, digests and appends without entries.
func (m *message) isUrgent() bool {
	if m.kind != messageRaft {
		return m.kind != messageDigests
	}
	switch m.raft.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return false
	case raftpb.MsgApp:
		return len(m.raft.GetEntries()) > 0
	default:
		return true
	}
}

func (o *outbox) addMessage(m *message) {
	destination := m.to.Node()
	index := slices.IndexFunc(o.frames[:o.openCount], func(frame outgoingFrame) bool { return frame.destination == destination })
	if index < 0 {
		if index, o.openCount = o.openCount, o.openCount+1; index == len(o.frames) {
			o.frames = append(o.frames, outgoingFrame{})
		}
		o.frames[index].destination = destination
	}
	frame := &o.frames[index]
	frame.addMessage(m)
	if frame.isUrgent = frame.isUrgent || m.isUrgent(); frame.totalBytes >= maxFrameBytes {
		o.sendFrame(frame)
	}
}

func (o *outbox) flush() {
	for index := range o.openCount {
		o.sendFrame(&o.frames[index])
	}
	o.openCount = 0
}

// flushUrgentFrames sends the frames that have an urgent message, and reports whether others remain.
func (o *outbox) flushUrgentFrames() (hasDeferredFrames bool) {
	for index := range o.openCount {
		if frame := &o.frames[index]; frame.isUrgent {
			o.sendFrame(frame)
		} else if !frame.isEmpty() {
			hasDeferredFrames = true
		}
	}
	return hasDeferredFrames
}

// sendFrame ignores a dropped frame: every exchange is repeated on a later tick.
func (o *outbox) sendFrame(frame *outgoingFrame) {
	if !frame.isEmpty() {
		o.network.Send(frame.destination, platform.ServiceRaft, frame.getParts()...)
		frame.reset()
		frame.isUrgent = false
	}
}
