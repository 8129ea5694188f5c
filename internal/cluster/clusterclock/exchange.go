package clusterclock

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maxMonotonicLag is how far a node's monotonic clock may fall behind a peer's between two frames. More means that
// it stood still, as it does while a machine is suspended.
const maxMonotonicLag = 100 * time.Millisecond

// message is a frame of ServiceClock. Its receiver knows that it was written between EchoTime and its arrival, so
// a delayed or duplicated message gives a wide interval, and never a wrong one.
type message struct {
	IsReply     bool
	Incarnation uint64
	// MonotonicTime, SystemTime and ClusterTime are the sender's. ClusterTime is 0 if it has no origin.
	MonotonicTime           time.Duration
	SystemTime, ClusterTime int64
	// ConfirmAge is the time since ClusterTime was confirmed by a median. IsDisputed is set if one has contradicted it since.
	ConfirmAge time.Duration
	IsDisputed bool
	// MedianLow and MedianHigh bound the median at MonotonicTime, as of MedianAge earlier. They are 0 without a recent one.
	MedianLow, MedianHigh int64
	MedianAge             time.Duration
	// EchoTime is a lower bound of the monotonic time of the receiver's process EchoIncarnation.
	EchoIncarnation uint64
	EchoTime        time.Duration
}

// GetRoundTrip returns the shortest recent round trip to another node, or 0 if there was none.
func (c *Clock) GetRoundTrip() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Min(c.roundTrips[:max(1, min(c.exchangeCount, len(c.roundTrips)))])
}

// sendMessage is called with mutex held.
func (c *Clock) sendMessage(destination platform.NodeID, isReply bool) {
	now, e := c.MonotonicTime(), &c.estimate
	sent := message{
		IsReply: isReply, Incarnation: c.incarnation, MonotonicTime: now,
		SystemTime: c.Runtime.WallTime(), ConfirmAge: min(now-e.confirmTime, -distantPast), IsDisputed: e.isDisputed,
	}
	if e.hasOrigin {
		sent.ClusterTime = e.origin + int64(now)
	}
	if e.median.isRecent(now) {
		sent.MedianLow, sent.MedianHigh, sent.MedianAge = e.median.bounds.low+int64(now), e.median.bounds.high+int64(now), now-e.median.time
	}
	if p := c.peers[destination]; p != nil {
		sent.EchoIncarnation, sent.EchoTime = p.incarnation, now+time.Duration(p.monotonicOffset.low)
	}
	// The encoding of a struct of fixed size cannot fail.
	frame, _ := binary.Append(nil, binary.LittleEndian, sent)
	c.options.Network.Send(destination, platform.ServiceClock, frame)
}

// hasMissedTime reports whether received proves that this node's monotonic clock has fallen behind that of source. Either may be wrong.
func (c *Clock) hasMissedTime(source platform.NodeID, received *message, now time.Duration) bool {
	if received.EchoIncarnation == c.incarnation && received.EchoTime > now+maxMonotonicLag {
		return true
	}
	// After SampleLifetime without a frame from this node, source sends no echo.
	p := c.peers[source]
	return p != nil && p.incarnation == received.Incarnation && int64(received.MonotonicTime-now-maxMonotonicLag) > p.monotonicOffset.high
}

// discardMeasurements follows hasMissedTime, after which all that was measured against the monotonic clock may be too low. The origin
// is discarded only if the system clock shows the suspend too, since the sender's monotonic clock may have jumped instead.
func (c *Clock) discardMeasurements(received *message, now time.Duration) {
	e, systemOrigin := &c.estimate, c.measureSystemOrigin()
	clear(c.peers)
	c.medianTime = distantPast
	isSenderSupported := time.Duration(received.ClusterTime-int64(now)-systemOrigin.high).Abs() <= maxUncertainty
	if !e.hasOrigin || e.getDistance(systemOrigin) > maxMonotonicLag && isSenderSupported {
		*e = newEstimate(e.getBounds().low)
	} else {
		e.confirmTime, e.median.time = distantPast, distantPast
	}
}

// isUnsupported reports whether the sender has an exact time that neither this node's exact time nor its system clock is near.
func (c *Clock) isUnsupported(received *message, now time.Duration) bool {
	e, bounds, systemOrigin := &c.estimate, received.boundOrigin(received.ClusterTime, now), c.measureSystemOrigin().low
	return received.ClusterTime != 0 && !received.IsDisputed && e.hasOrigin && !e.isDisputed &&
		e.getDistance(bounds).Abs() > maxUncertainty && time.Duration(bounds.clamp(systemOrigin)-systemOrigin).Abs() > maxUncertainty
}

func (c *Clock) receiveFrame(source platform.NodeID, frame []byte) {
	var received message
	if _, err := binary.Decode(frame, binary.LittleEndian, &received); err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.MonotonicTime()
	c.applySuspend(now)
	hasMissedTime := c.hasMissedTime(source, &received, now)
	if hasMissedTime {
		c.discardMeasurements(&received, now)
	}
	p := c.peers[source]
	isFirstFrame := p == nil
	if isFirstFrame {
		p = &peer{sampleTime: distantPast, serveTime: distantPast}
		c.peers[source] = p
	}
	p.incarnation, p.monotonicOffset, p.receiveTime = received.Incarnation, interval{int64(received.MonotonicTime - now), unbounded.high}, now
	// Only the echo bounds the age of a frame, which may have waited in a socket for any time.
	if received.EchoIncarnation == c.incarnation && !hasMissedTime {
		c.recordSample(p, &received, now)
		// A server that returns from a suspend learns of it only from the polls of the nodes that it knew before.
		isTrustedReply := received.IsReply && (!isFirstFrame || !c.estimate.hasOrigin)
		if c.isUnsupported(&received, now) {
			c.estimate.addUnsupportedOrigin(received.boundOrigin(received.ClusterTime, now), received.getConfirmTime(), now)
		} else {
			c.applyPeerTime(p, &received, isTrustedReply, now)
			c.applyPeerMedian(&received, isTrustedReply, now)
		}
	}
	c.publishBounds(now)
	// After a suspend, the reply to this poll gives the time.
	if !received.IsReply || hasMissedTime {
		c.sendMessage(source, !hasMissedTime)
	}
}

// boundOrigin bounds a reading of the sender minus the receiver's monotonic time. m must have an echo, and have arrived at now.
func (m *message) boundOrigin(reading int64, now time.Duration) interval {
	return interval{reading - int64(now), reading - int64(min(now, m.EchoTime))}
}

// getConfirmTime returns a lower bound of the receiver's monotonic time at which ClusterTime was confirmed.
func (m *message) getConfirmTime() time.Duration { return max(distantPast, m.EchoTime-m.ConfirmAge) }

func (c *Clock) recordSample(p *peer, received *message, now time.Duration) {
	p.monotonicOffset = received.boundOrigin(int64(received.MonotonicTime), now)
	if received.EchoTime >= p.sampleTime {
		p.systemOrigin, p.sampleTime = received.boundOrigin(received.SystemTime, now), min(now, received.EchoTime)
	}
	c.roundTrips[c.exchangeCount%len(c.roundTrips)] = max(0, now-received.EchoTime)
	c.exchangeCount++
}

// applyPeerTime adopts received.ClusterTime if this node has none, or if it is better confirmed. A node that starts
// adopts a disputed time too, so that restarts of one node after another accept no step.
func (c *Clock) applyPeerTime(p *peer, received *message, isTrustedReply bool, now time.Duration) {
	if received.ClusterTime == 0 {
		return
	}
	e, bounds := &c.estimate, received.boundOrigin(received.ClusterTime, now)
	if !bounds.isNarrow() {
		e.peerOrigin = bounds
		return
	}
	confirmTime := received.getConfirmTime()
	isServed := isTrustedReply && !received.IsDisputed && now-confirmTime <= serverTimeout
	if isServed {
		p.serveTime = now
	}
	var isAdopted bool
	switch {
	case !e.hasOrigin:
		isAdopted = true
	case received.IsDisputed:
	case e.isDisputed:
		isAdopted = confirmTime >= e.disputeTime
	default:
		// A server that has a recent median ignores the times of its clients, which only repeat its earlier ones.
		isAdopted = isServed || now-e.confirmTime > serverTimeout && confirmTime > e.confirmTime
	}
	if !isAdopted {
		return
	}
	if e.adoptOrigin(bounds, c.measureSystemOrigin().low, confirmTime); received.IsDisputed {
		e.startDispute(now)
	}
}

func (c *Clock) applyPeerMedian(received *message, isTrustedReply bool, now time.Duration) {
	if received.MedianHigh == 0 || !isTrustedReply && now-c.estimate.confirmTime <= serverTimeout {
		return
	}
	bounds := received.boundOrigin(received.MedianLow, now).extend(received.boundOrigin(received.MedianHigh, now))
	c.estimate.addMedian(median{bounds, min(now, received.EchoTime) - received.MedianAge}, now)
}
