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
	// MonotonicTime, SystemTime and ClusterTime are the sender's. ClusterTime is 0 if it is unknown.
	MonotonicTime           time.Duration
	SystemTime, ClusterTime int64
	// ConfirmAge is the time since ClusterTime was confirmed by a median.
	ConfirmAge time.Duration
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
	now := c.MonotonicTime()
	sent := message{
		IsReply: isReply, Incarnation: c.incarnation, MonotonicTime: now,
		SystemTime: c.Runtime.WallTime(), ClusterTime: c.WallTime(), ConfirmAge: min(now-c.confirmTime, -distantPast),
	}
	if p := c.peers[destination]; p != nil {
		sent.EchoIncarnation, sent.EchoTime = p.incarnation, now+time.Duration(p.monotonicOffset.low)
	}
	if c.isOriginStale {
		sent.ClusterTime = 0
	}
	// The encoding of a struct of fixed size cannot fail.
	frame, _ := binary.Append(nil, binary.LittleEndian, sent)
	c.options.Network.Send(destination, platform.ServiceClock, frame)
}

// hasMissedTime reports whether received proves that this node's monotonic clock has fallen behind that of source.
func (c *Clock) hasMissedTime(source platform.NodeID, received *message, now time.Duration) bool {
	if received.EchoIncarnation == c.incarnation && received.EchoTime > now+maxMonotonicLag {
		return true
	}
	// After SampleLifetime without a frame from this node, source sends no echo.
	p := c.peers[source]
	return p != nil && p.incarnation == received.Incarnation && int64(received.MonotonicTime-now-maxMonotonicLag) > p.monotonicOffset.high
}

func (c *Clock) receiveFrame(source platform.NodeID, frame []byte) {
	var received message
	if _, err := binary.Decode(frame, binary.LittleEndian, &received); err != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, hasEcho := c.MonotonicTime(), received.EchoIncarnation == c.incarnation
	if c.hasMissedTime(source, &received, now) {
		// All that was measured against the monotonic clock is now too low.
		clear(c.peers)
		c.medianTime, c.confirmTime, c.isOriginStale, hasEcho = distantPast, distantPast, c.IsKnown(), false
	}
	boundOrigin := func(reading int64) interval {
		if !hasEcho {
			return interval{reading - int64(now), unbounded.high}
		}
		return interval{reading - int64(now), reading - int64(min(now, received.EchoTime))}
	}
	p := c.peers[source]
	isFirstFrame := p == nil
	if isFirstFrame {
		p = &peer{sampleTime: distantPast, serveTime: distantPast}
		c.peers[source] = p
	}
	p.incarnation, p.monotonicOffset, p.receiveTime = received.Incarnation, boundOrigin(int64(received.MonotonicTime)), now
	if hasEcho {
		// Only the echo bounds the age of a frame, which may have waited in a socket for any time.
		if received.EchoTime >= p.sampleTime {
			p.systemOrigin, p.sampleTime = boundOrigin(received.SystemTime), min(now, received.EchoTime)
		}
		c.roundTrips[c.exchangeCount%len(c.roundTrips)] = max(0, now-received.EchoTime)
		c.exchangeCount++
	}
	if bounds := boundOrigin(received.ClusterTime); received.ClusterTime != 0 && bounds.isNarrow() {
		confirmTime := max(distantPast, received.EchoTime-received.ConfirmAge)
		// A server that returns from a suspend learns of it only from the polls of the nodes that it knew before.
		isServed := received.IsReply && now-confirmTime <= serverTimeout && (!isFirstFrame || !c.IsKnown())
		if isServed {
			p.serveTime = now
		}
		// A server that has a recent median ignores the times of its clients, which only repeat its earlier ones.
		if isServed || !c.IsKnown() || now-c.confirmTime > serverTimeout && confirmTime > c.confirmTime {
			c.restrictOrigin(bounds)
			c.confirmTime, c.isOriginStale = max(c.confirmTime, confirmTime), false
		}
	}
	if !received.IsReply {
		c.sendMessage(source, true)
	}
}
