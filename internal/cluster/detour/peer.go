package detour

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// stampInterval is the least time between two stamps that accompany other frames.
	stampInterval = 20 * time.Millisecond
	// echoTimeout, plus twice the link's shortest round trip, is how late an echo may be before the link is probed.
	echoTimeout = 110 * time.Millisecond
	// reachableTime is how long a node counts as reachable after it last answered.
	reachableTime = time.Second
)

type reachability uint8

const (
	unknown reachability = iota
	reachable
	unreachable
	reachabilityCount
)

// peer is the state of the direct link to another node. All times are those of Network.getTime.
type peer struct {
	network *Network
	id      platform.NodeID
	// relay is the platform.NodeID through which frames go, or 0. It and nextStampTime are written under mutex.
	relay         atomic.Uint32
	nextStampTime atomic.Int64
	// hasDetourDelivered is set by a frame from the node that arrives through relay, and cleared by the next tick.
	hasDetourDelivered atomic.Bool
	// relayCursor and candidateCursor belong to the Network's queue.
	relayCursor, candidateCursor int
	loss                         peerLoss

	mutex sync.Mutex
	// useTime is when a frame was last sent to the node, within stampInterval.
	useTime time.Duration
	// receivedStamp is the node's last stamp, and echoedTime the latest stamp of this node that it has echoed.
	receivedStamp, echoedTime time.Duration
	minRoundTrip              time.Duration
	// unansweredCount counts the stamps since the last awaited echo. Only the second has a timeout, which runs
	// from awaitedTime: the first may have accompanied the last frame of an exchange, which nothing answers.
	unansweredCount             int
	firstStampTime, awaitedTime time.Duration
	// hasExited is set from the hint that the node's process has ended until its next stamp.
	hasExited bool
	// lossTime is when this node last lost frames for the other, or 0. Every stamp and probe repeats it, so the other node
	// learns of the loss as soon as any path works. receivedLossTime is the latest such time of the other.
	lossTime, receivedLossTime time.Duration
	// confirmationTimes has, by relay, the send time of the latest probe that it has passed on direct links in both directions.
	confirmationTimes map[platform.NodeID]time.Duration
	monitor

	header []byte
	parts  [][]byte
}

func (p *peer) getRelay() platform.NodeID { return platform.NodeID(p.relay.Load()) }

// recordUse sends the stamp that accompanies a frame, and starts to monitor the link if an echo is overdue.
func (p *peer) recordUse(now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.useTime = now
	p.nextStampTime.Store(int64(now + stampInterval))
	if p.getRelay() != 0 {
		return
	}
	p.sendStamp(platform.ServiceStamp, kindStamp, now)
	p.awaitEcho(now)
}

func (p *peer) awaitEcho(now time.Duration) {
	if p.unansweredCount++; p.unansweredCount <= 2 {
		p.firstStampTime, p.awaitedTime = p.awaitedTime, now
	} else if !p.isMonitored && now-p.awaitedTime >= echoTimeout+2*p.minRoundTrip {
		p.startMonitor()
	}
}

// recordLoss notes that frames for the node may have been lost.
func (p *peer) recordLoss() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lossTime = p.network.getTime()
	p.nextStampTime.Store(0)
}

func (p *peer) getLossTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lossTime
}

// isNewTime compares two times of another node. A slightly earlier one has taken a slower path, and a much earlier one is
// from another process.
func isNewTime(received, known time.Duration) bool {
	return received != 0 && (received > known || received < known-time.Hour)
}

// receiveLossTime reports whether the node has newly lost frames for this one.
func (p *peer) receiveLossTime(lossTime time.Duration) (isNew bool) {
	if isNew = isNewTime(lossTime, p.receivedLossTime); isNew {
		p.receivedLossTime = lossTime
	}
	return isNew
}

func (p *peer) sendStamp(service platform.Service, kind frameKind, now time.Duration) {
	p.header = appendTime(appendTime(appendTime(append(p.header[:0], byte(kind)), now), p.receivedStamp), p.lossTime)
	p.header = codec.AppendUint(p.header, uint64(p.buildLossReport()))
	p.sendParts(p.id, service, nil)
}

// sendParts sends header and parts as one frame.
func (p *peer) sendParts(next platform.NodeID, service platform.Service, parts [][]byte) bool {
	p.parts = append(append(p.parts[:0], p.header), parts...)
	defer clear(p.parts)
	return p.network.underlying.Send(next, service, p.parts...)
}

func (p *peer) sendData(relay platform.NodeID, service platform.Service, parts [][]byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.header = append(envelope{kindData, maxRelayCount, p.network.self, p.id}.append(p.header[:0]), byte(service))
	if fence := p.network.Fence; fence != nil {
		p.header = fence.AppendHeader(p.header, p.id)
	}
	return p.sendParts(relay, platform.ServiceDetour, parts)
}

func (p *peer) receiveStamp(stamp, echo, lossTime time.Duration, needsReply bool) (hasLostFrames bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.network.getTime()
	p.receivedStamp, p.hasExited = stamp, false
	if needsReply {
		p.sendStamp(platform.ServiceDetour, kindStamp, now)
	}
	// An echo outside these bounds is a repeated one, or is meant for another process.
	if echo > max(p.echoedTime, p.network.timeOffset-1) && echo <= now {
		p.recordEcho(echo, now)
	}
	return p.receiveLossTime(lossTime)
}

func (p *peer) recordEcho(echo, now time.Duration) {
	if p.echoedTime == 0 || now-echo < p.minRoundTrip {
		p.minRoundTrip = min(now-echo, maxRoundTrip)
	}
	if p.echoedTime = echo; echo >= p.awaitedTime {
		p.unansweredCount = 0
		p.isMonitored = p.getRelay() != 0
	} else if p.unansweredCount == 2 && echo >= p.firstStampTime {
		p.unansweredCount = 1
	}
	// A node that no longer receives can still echo one stamp, from before the cut.
	if s := &p.search; p.isMonitored && s.tickCount > unreachableTickCount && echo < p.awaitedTime && !s.hasOldEcho {
		s.hasOldEcho = true
	} else if p.getRelay() == 0 {
		p.search = search{}
	}
}

func (p *peer) recordExit() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasExited = true
}

// offerAsRelay reports whether the link seems healthy. If so it probes the link, so that the node counts as reachable or not.
func (p *peer) offerAsRelay(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isMonitored || p.hasExited {
		return false
	}
	if now-p.useTime >= stampInterval {
		p.useTime = now
		p.sendStamp(platform.ServiceDetour, kindDirectProbe, now)
		p.awaitEcho(now)
	}
	return true
}

func (p *peer) getReachability(now time.Duration) reachability {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isMonitored && p.search.tickCount > unreachableTickCount && p.search.relay == 0:
		return unreachable
	case now-max(p.echoedTime, p.detourAnswerTime) < reachableTime:
		return reachable
	default:
		return unknown
	}
}
