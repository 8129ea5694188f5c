package detour

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// tickInterval is the time between the probes of a monitored link. The timeouts that count ticks do not run while
	// this process is paused.
	tickInterval = 50 * time.Millisecond
	// maxRoundTrip bounds the estimate of a link's round trip, whose first sample may include a pause.
	maxRoundTrip = 150 * time.Millisecond
	// idleTimeout ends the monitoring, and the detour, of a link that is not used.
	idleTimeout = 5 * time.Second

	// A search probes relayProbeCount relays in each of its first fastSearchTickCount ticks, except the very first.
	// Later, or if the node's process has ended, it does so once in slowSearchTickCount ticks.
	relayProbeCount     = 2
	fastSearchTickCount = 20
	slowSearchTickCount = 10
	// unreachableTickCount is the length of a search after which the node counts as unreachable.
	unreachableTickCount = 3
	// detourTimeoutTickCount is how long a detour may deliver nothing before a new search begins.
	detourTimeoutTickCount = 4

	// Frames return to the link once it has kept up with the detour for minReturnTickCount ticks. That doubles, up
	// to maxReturnShift times, each time that it fails again within relapseTime: a lossy link often looks healthy while idle.
	minReturnTickCount = 20
	maxReturnShift     = 5
	relapseTime        = 30 * time.Second

	// A change of path loses frames, whose repetition can stall the new path in turn. From the promptChangeCount-th change on, the
	// path in use therefore gets changeDelay more to answer, until there has been no change for changeResetTime.
	promptChangeCount = 3
	changeDelay       = 1200 * time.Millisecond
	changeResetTime   = 10 * time.Second

	// maxBypassQueueTime is how long a probe may wait in queues on a path that replaces a lossy one.
	maxBypassQueueTime = 10 * time.Millisecond
)

// monitor is the part of a peer that chooses its path. It is active from an overdue echo until the link is healthy or idle.
type monitor struct {
	isMonitored bool
	search      search

	// detourAnswerTime is when the latest answered probe of the detour was sent.
	detourAnswerTime time.Duration
	// tickEchoedTime is echoedTime as of the previous tick.
	tickEchoedTime time.Duration
	// detourSilenceTickCount counts the ticks since the detour answered, and healthyTickCount those in which the link has kept up with it.
	detourSilenceTickCount, healthyTickCount int
	returnShift                              int
	returnTime                               time.Duration
	// changeCount counts the changes that lost frames, the last of which was at changeTime.
	changeCount int
	changeTime  time.Duration
	// detourTime is when this node last chose a relay, or 0 if the other did. followedTime is the latest such time of the other.
	detourTime, followedTime time.Duration
	// relayLossSum and isDetourLossy are from the latest answered probe of the detour.
	relayLossSum  time.Duration
	isDetourLossy bool
	// formerRelay is set from the return to the link until the last probe of that detour is answered, which shows that
	// the frames before it have arrived.
	formerRelay platform.NodeID
}

// search looks for a relay while the path in use does not answer.
type search struct {
	tickCount int
	// relay is the first that answered, or the node itself if the link did. The path in use has until dueTime, and
	// one more tick, to do the same.
	relay   platform.NodeID
	dueTime time.Duration
	isDue   bool
	// probeTime is when the probe that relay answered was sent.
	probeTime time.Duration
	// hasOldEcho is set once the node has echoed a stamp from before the overdue one.
	hasOldEcho bool
}

type tickResult struct{ isMonitored, isIdle, needsRelay, hasLostFrames bool }

func (p *peer) startMonitor() {
	p.isMonitored, p.search = true, search{}
	p.network.startTimer(0)
}

func (p *peer) runTick(now time.Duration) (result tickResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A node that is cut off must keep counting the unreachable nodes that it does not use.
	result.isIdle = now-p.useTime >= idleTimeout
	if p.isMonitored && result.isIdle && (p.getRelay() != 0 || !p.network.HasUnreachablePeer()) {
		p.endDetour(now)
	}
	changeTime := p.changeTime
	if p.formerRelay != 0 && now-p.returnTime >= reachableTime {
		p.formerRelay, p.lossTime = 0, now
		p.recordChange(now)
	}
	if p.isMonitored && p.getRelay() == 0 {
		p.checkLink(now)
	}
	if p.isMonitored && (p.getRelay() == 0 || !p.compareDetour(now)) {
		result.needsRelay = p.continueSearch(now)
	}
	result.needsRelay = result.needsRelay || p.isMonitored && p.isPathLossy()
	result.hasLostFrames = p.changeTime != changeTime
	relay := p.getRelay()
	if relay != 0 {
		p.sendProbe(relay, now)
	}
	if relay != 0 || result.hasLostFrames || result.needsRelay || p.isMonitored && p.search.tickCount == 1 {
		p.sendStamp(platform.ServiceDetour, kindDirectProbe, now)
	}
	result.isMonitored = p.isMonitored || p.formerRelay != 0
	return result
}

func (p *peer) sendProbe(relay platform.NodeID, now time.Duration) {
	p.network.sendProbe(kindProbe, relay, p.id, probe{relay: relay, sendTime: now, detourTime: p.detourTime, lossTime: p.lossTime})
}

// checkLink tells a congested link from a silent one. It forgets the relay that has answered if the link has delivered a
// byte since the tick before that probe.
func (p *peer) checkLink(now time.Duration) {
	silence := p.network.GetLinkSilence(p.id)
	if s := &p.search; s.relay != 0 && silence < now-s.probeTime+tickInterval {
		*s = search{tickCount: 1}
	}
}

func (p *peer) isPathLossy() bool {
	return p.loss.isLinkLossy.Load() && (p.getRelay() == 0 || p.isDetourLossy)
}

// canBypassLoss reports whether the path in use loses packets, and that of reply neither loses nor queues them. A saturated
// interface at either end drops packets too, but every path passes its queue. A path has two links, each of which may
// have twice the round trip of the direct one.
func (p *peer) canBypassLoss(reply probe, now time.Duration) bool {
	return p.isPathLossy() && reply.lossyLinkCount == 0 && now-reply.sendTime <= 4*p.minRoundTrip+maxBypassQueueTime && p.getChangeDelay(now) == 0
}

// compareDetour returns to the link if that is as good as the detour. It reports whether the node needs no other path.
func (p *peer) compareDetour(now time.Duration) bool {
	hasLinkAnswered := p.echoedTime > p.tickEchoedTime
	p.tickEchoedTime = p.echoedTime
	if p.echoedTime < p.detourAnswerTime || p.loss.isLinkLossy.Load() && !p.isDetourLossy {
		p.healthyTickCount = 0
	} else if hasLinkAnswered {
		p.healthyTickCount++
	}
	if p.healthyTickCount >= minReturnTickCount<<p.returnShift {
		p.formerRelay = p.getRelay()
		p.sendProbe(p.formerRelay, now)
		p.endDetour(now)
		return true
	}
	if p.hasDetourDelivered.Swap(false) {
		p.detourSilenceTickCount = 0
	}
	if p.detourSilenceTickCount++; p.detourSilenceTickCount <= detourTimeoutTickCount+int(2*p.minRoundTrip/tickInterval) {
		p.search = search{}
		return true
	}
	if hasLinkAnswered && p.echoedTime > p.detourAnswerTime && p.search.relay == 0 {
		p.search.relay, p.search.dueTime = p.id, now+p.getChangeDelay(now)
	}
	return false
}

func (p *peer) continueSearch(now time.Duration) (needsRelay bool) {
	s := &p.search
	s.tickCount++
	switch {
	case s.relay == 0:
		isFast := s.tickCount > 1 && s.tickCount <= fastSearchTickCount && !p.hasExited
		return isFast || s.tickCount%slowSearchTickCount == 0
	case !s.isDue:
		s.isDue = now >= s.dueTime
	case s.relay == p.id:
		p.endDetour(now)
		p.recordChange(now)
		p.lossTime = now
	default:
		p.startDetour(s.relay, now)
		p.detourTime, p.changeTime = now, now
	}
	return false
}

func (p *peer) getChangeDelay(now time.Duration) time.Duration {
	if p.changeCount < promptChangeCount || now-p.changeTime >= changeResetTime {
		return 0
	}
	return changeDelay
}

func (p *peer) recordChange(now time.Duration) {
	if now-p.changeTime >= changeResetTime {
		p.changeCount = 0
	}
	p.changeCount, p.changeTime = p.changeCount+1, now
}

func (p *peer) startDetour(relay platform.NodeID, now time.Duration) {
	if p.getRelay() == 0 {
		if p.returnShift = min(p.returnShift+1, maxReturnShift); now-p.returnTime >= relapseTime {
			p.returnShift = 0
		}
		p.healthyTickCount, p.detourTime = 0, 0
	}
	if p.relay.Swap(uint32(relay)) != uint32(relay) {
		p.recordChange(now)
		p.network.logger.Warn("link is cut or slow, frames take a detour", "peer", p.id, "relay", relay)
	}
	p.isMonitored, p.search, p.detourSilenceTickCount, p.detourAnswerTime = true, search{}, 0, now
}

func (p *peer) endDetour(now time.Duration) {
	if p.relay.Swap(0) != 0 {
		p.returnTime = now
		p.network.logger.Info("frames return to the direct link", "peer", p.id)
	}
	p.isMonitored = false
}

func (p *peer) receiveProbeReply(reply probe) (hasLostFrames bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch now := p.network.getTime(); {
	case reply.sendTime > now || reply.sendTime < p.network.timeOffset:
	case reply.relay == p.formerRelay && reply.sendTime == p.returnTime:
		p.formerRelay, hasLostFrames = 0, p.checkRelayLosses(reply, now)
	case !p.isMonitored:
	case reply.relay == p.getRelay():
		if p.detourSilenceTickCount = 0; reply.sendTime >= p.detourAnswerTime {
			p.detourAnswerTime, hasLostFrames = reply.sendTime, p.checkRelayLosses(reply, now)
			p.isDetourLossy = reply.lossyLinkCount > 0
		}
	case p.canBypassLoss(reply, now):
		p.startDetour(reply.relay, now)
		p.detourTime, p.relayLossSum, p.isDetourLossy, hasLostFrames = now, reply.relayLossSum, false, true
		p.sendProbe(reply.relay, now)
	case p.search.relay == 0 && p.search.tickCount > 0 && now-reply.sendTime < reachableTime:
		// The path in use gets twice the time that the reply took, so that load which delays all paths changes none.
		p.search.relay, p.search.probeTime, p.search.dueTime = reply.relay, reply.sendTime, now+(now-reply.sendTime)+p.getChangeDelay(now)
	}
	return hasLostFrames
}

// checkRelayLosses reports whether a relay has lost frames since the previous reply.
func (p *peer) checkRelayLosses(reply probe, now time.Duration) bool {
	if reply.relayLossSum == p.relayLossSum {
		return false
	}
	p.relayLossSum, p.lossTime = reply.relayLossSum, now
	return true
}

// receiveProbe follows the other node to its new detour through relay. If that node is still searching, it may be this one
// that receives nothing, and only this one can tell.
func (p *peer) receiveProbe(relay platform.NodeID, received probe) (hasLostFrames bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.network.getTime()
	switch {
	case relay == p.id:
	case isNewTime(received.detourTime, p.followedTime):
		p.followedTime, p.useTime, hasLostFrames = received.detourTime, now, true
		p.startDetour(relay, now)
		p.network.startTimer(tickInterval)
	case p.isMonitored:
	case p.network.GetLinkSilence(p.id) >= echoTimeout:
		p.useTime, p.awaitedTime, p.unansweredCount = now, now, 2
		p.startMonitor()
	default:
		p.sendStamp(platform.ServiceDetour, kindStamp, now)
	}
	return p.receiveLossTime(received.lossTime) || hasLostFrames
}
