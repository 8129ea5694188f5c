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
	// detourTimeoutTickCount is how long a detour may answer no probe before a new search begins.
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
	// lossTime is when this node last lost frames for the other, and receivedLossTime the latest such time of the other.
	lossTime, receivedLossTime time.Duration
}

// search looks for a relay while the path in use does not answer.
type search struct {
	tickCount int
	// relay is the first that answered, or the node itself if the link did. The path in use has until dueTime, and
	// one more tick, to do the same.
	relay   platform.NodeID
	dueTime time.Duration
	isDue   bool
}

type tickResult struct{ isMonitored, needsRelay, hasLostFrames bool }

func (p *peer) runTick(now time.Duration) (result tickResult) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isMonitored && now-p.useTime >= idleTimeout {
		p.endDetour(now)
	}
	if !p.isMonitored {
		return result
	}
	if p.getRelay() == 0 || !p.compareDetour(now) {
		result = p.continueSearch(now)
	}
	if result.isMonitored = p.isMonitored; !p.isMonitored {
		return result
	}
	relay := p.getRelay()
	if relay != 0 {
		p.network.sendProbe(kindProbe, relay, p.id, probe{relay, now, p.lossTime})
	}
	if relay != 0 || result.needsRelay || p.search.tickCount == 1 {
		p.sendStamp(platform.ServiceDetour, kindDirectProbe, now)
	}
	return result
}

// compareDetour returns to the link if that is as good as the detour. It reports whether the node needs no other path.
func (p *peer) compareDetour(now time.Duration) bool {
	hasLinkAnswered := p.echoedTime > p.tickEchoedTime
	p.tickEchoedTime = p.echoedTime
	if p.echoedTime < p.detourAnswerTime {
		p.healthyTickCount = 0
	} else if hasLinkAnswered {
		p.healthyTickCount++
	}
	if p.healthyTickCount >= minReturnTickCount<<p.returnShift {
		p.endDetour(now)
		return true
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

func (p *peer) continueSearch(now time.Duration) (result tickResult) {
	s := &p.search
	s.tickCount++
	switch {
	case s.relay == 0:
		isFast := s.tickCount > 1 && s.tickCount <= fastSearchTickCount && !p.hasExited
		result.needsRelay = isFast || s.tickCount%slowSearchTickCount == 0
	case !s.isDue:
		s.isDue = now >= s.dueTime
	case s.relay == p.id:
		p.endDetour(now)
		p.recordChange(now)
		result.hasLostFrames = true
	default:
		p.startDetour(s.relay, now)
		p.lossTime, result.hasLostFrames = now, true
	}
	return result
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
		p.healthyTickCount, p.lossTime = 0, 0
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

func (p *peer) receiveProbeReply(reply probe) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch now := p.network.getTime(); {
	case !p.isMonitored || reply.sendTime > now || reply.sendTime < p.network.timeOffset:
	case reply.relay == p.getRelay():
		p.detourSilenceTickCount, p.detourAnswerTime = 0, max(p.detourAnswerTime, reply.sendTime)
	case p.search.relay == 0 && p.search.tickCount > 0 && now-reply.sendTime < reachableTime:
		// The path in use gets twice the time that the reply took, so that load which delays all paths changes none.
		p.search.relay, p.search.dueTime = reply.relay, now+(now-reply.sendTime)+p.getChangeDelay(now)
	}
}

// followDetour takes the detour through relay if the other node has newly lost frames, and reports whether it has.
func (p *peer) followDetour(relay platform.NodeID, lossTime time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if lossTime == 0 || lossTime == p.receivedLossTime || relay == p.id {
		return false
	}
	now := p.network.getTime()
	p.receivedLossTime, p.useTime = lossTime, now
	p.startDetour(relay, now)
	p.network.startTimer(tickInterval)
	return true
}

// recordLoss has the next probe tell the other node that frames were lost on the detour.
func (p *peer) recordLoss() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lossTime = p.network.getTime()
}
