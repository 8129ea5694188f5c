package relay

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// The timeouts of a link, in ticks of 20 ms.
const (
	// A relay acknowledges within 100 ms and is avoided after 180 ms. A message's destination has 200 and
	// 300 ms: a detour rarely helps there, and a later acknowledgement more often finds a frame to share.
	relayAcknowledgeTickCount       = 5
	relayTimeoutTickCount           = 9
	destinationAcknowledgeTickCount = 10
	destinationTimeoutTickCount     = 15
	// handshakeTickCount extends the timeouts of a link that has never acknowledged.
	handshakeTickCount = 10
	// A late acknowledgement extends them by its delay, up to maxSlackTickCount. That decays by a tick a second.
	maxSlackTickCount   = 10
	slackDecayTickCount = 50
	probeTickCount      = 5
	// A link that has been suspect for failureTickCount is not used even if it is the only one.
	failureTickCount = 25
)

const (
	maxRetainedBytes = 8 << 20
	// messageOverheadBytes is added to a payload's size for the fixed costs of a message.
	messageOverheadBytes = 512
)

// link is this node's end of the exchange of relayed frames with a neighbor.
type link struct {
	network  platform.Network
	neighbor platform.NodeID
	// openEndTick is when the link will count as a new one for admitLink.
	openEndTick atomic.Int64

	mutex sync.Mutex
	// sent and acknowledged are this node's sequence numbers, which start at a random value.
	sent, acknowledged uint64
	hasAcknowledged    bool
	// retained holds the unacknowledged messages, the oldest first.
	retained      []retainedMessage
	retainedBytes int
	owed          acknowledger

	// suspectTick is when the neighbor missed a timeout, or 0 if it has acknowledged since.
	suspectTick, probeTick int64
	slackTickCount         int64
	// firstArrivalTick and lastArrivalTick span the latest series of forwarded messages that found the link suspect.
	firstArrivalTick, lastArrivalTick int64
	// wasAvoided is set if a message has avoided the link since the last probe.
	wasAvoided bool
	// exitTick is when the neighbor's process was reported to have ended, or 0 if it has sent a frame since.
	exitTick int64

	header []byte
	parts  [2][]byte
}

type retainedMessage struct {
	message
	sequence    uint64
	timeoutTick int64
}

// sendRetained sends m and keeps it until it is acknowledged. It returns false if the link is full or
// unreachable, or has been suspect for toleranceTickCount.
func (l *link) sendRetained(m message, next hop, tick, toleranceTickCount int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.suspectTick != 0 && max(tick-l.recordSuspectUse(m), 0) >= toleranceTickCount {
		l.wasAvoided = true
		return false
	}
	m.remainingRelayCount--
	outgoing := m
	if next.isLastRelay {
		outgoing.remainingRelayCount = 0
	}
	if l.retainedBytes >= maxRetainedBytes || !l.sendNumbered(&outgoing) {
		return false
	}
	l.retainMessage(m, tick)
	return true
}

// recordSuspectUse returns the tick from which the link's suspicion counts for m. A relay that was itself cut off suspects
// all its links until they have answered a probe, so for forwarded messages it counts only while they keep arriving.
func (l *link) recordSuspectUse(m message) (startTick int64) {
	if m.previous == 0 {
		return l.suspectTick
	}
	if m.arrivalTick-l.lastArrivalTick >= failureTickCount {
		l.firstArrivalTick = m.arrivalTick
	}
	l.lastArrivalTick = max(l.lastArrivalTick, m.arrivalTick)
	return max(l.suspectTick, l.firstArrivalTick)
}

// retainMessage keeps the message that was sent last, which is empty for a probe.
func (l *link) retainMessage(m message, tick int64) {
	timeoutTick := tick + relayTimeoutTickCount
	if m.destination == l.neighbor {
		timeoutTick = tick + destinationTimeoutTickCount
	}
	l.retained = append(l.retained, retainedMessage{m, l.sent, timeoutTick})
	l.retainedBytes += len(m.payload) + messageOverheadBytes
}

// checkHealth sends a probe that has a timeout, unless the link is suspect already.
func (l *link) checkHealth(tick int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.suspectTick == 0 {
		l.sendNumbered(nil)
		l.retainMessage(message{}, tick)
	}
}

// sendOnce sends m without keeping it, whatever the link's state.
func (l *link) sendOnce(m message) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.sendNumbered(&m)
}

// hasExited reports whether the neighbor's process ended within the last failureTickCount.
func (l *link) hasExited(tick int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.exitTick != 0 && tick-l.exitTick < failureTickCount
}

// sendNumbered sends m, or a probe if m is nil.
func (l *link) sendNumbered(m *message) bool {
	l.sent++
	return l.sendFrame(l.sent, m)
}

func (l *link) sendFrame(sequence uint64, m *message) bool {
	l.header = codec.AppendFixed64(codec.AppendFixed64(l.header[:0], sequence), l.owed.take())
	if m != nil {
		l.header, l.parts[1] = m.appendHeader(l.header), m.payload
	}
	l.parts[0] = l.header
	isSent := l.network.Send(l.neighbor, platform.ServiceRelay, l.parts[:]...)
	l.parts[1] = nil
	return isSent
}

// receiveHeader takes the numbers of a frame, which must be acknowledged within delayTickCount.
// If that ends a suspicion, it returns the messages to send again: the failure may have lost them.
func (l *link) receiveHeader(sequence, acknowledgement uint64, tick, delayTickCount int64) []retainedMessage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.exitTick = 0
	l.markOpen(tick)
	if sequence != 0 {
		l.owed.record(sequence, tick+delayTickCount)
	}
	if acknowledgement <= l.acknowledged || acknowledgement > l.sent {
		return nil
	}
	l.acknowledged, l.hasAcknowledged = acknowledgement, true
	if l.suspectTick != 0 {
		l.slackTickCount, l.suspectTick = min(l.slackTickCount+tick-l.suspectTick+1, maxSlackTickCount), 0
		return l.takeRetained()
	}
	count := 0
	for ; count < len(l.retained) && l.retained[count].sequence <= acknowledgement; count++ {
		l.retainedBytes -= len(l.retained[count].payload) + messageOverheadBytes
	}
	l.retained = slices.Delete(l.retained, 0, count)
	return nil
}

// runTick sends what is due, and returns the messages that need another path.
func (l *link) runTick(tick int64) []retainedMessage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if tick%slackDecayTickCount == 0 && l.slackTickCount > 0 {
		l.slackTickCount--
	}
	isDue := l.owed.advance(tick)
	if l.suspectTick != 0 && l.wasAvoided && tick-l.probeTick >= probeTickCount {
		l.probeTick, l.wasAvoided = tick, false
		l.sendNumbered(nil)
	} else if isDue {
		l.sendFrame(0, nil)
	}
	expiredTick := tick - l.slackTickCount
	if !l.hasAcknowledged {
		expiredTick -= handshakeTickCount
	}
	if slices.ContainsFunc(l.retained, func(m retainedMessage) bool { return m.timeoutTick <= expiredTick }) {
		return l.markSuspect(tick)
	}
	return nil
}

// handleFailure takes a hint of the underlying network, and returns the messages that need another path.
func (l *link) handleFailure(tick int64, hasExited bool) []retainedMessage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if hasExited {
		l.exitTick = tick
	}
	return l.markSuspect(tick)
}

func (l *link) markSuspect(tick int64) []retainedMessage {
	if l.suspectTick == 0 {
		l.suspectTick = tick
	}
	return l.takeRetained()
}

func (l *link) takeRetained() (unacknowledged []retainedMessage) {
	unacknowledged, l.retained, l.retainedBytes = l.retained, nil, 0
	return unacknowledged
}
