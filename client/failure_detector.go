package client

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// pingDelayDivisor divides Options.FailoverTimeout to give the silence after which the client pings.
	pingDelayDivisor = 3
	// unreachableFactor multiplies it to give the time for which a node may only report unreachable shards.
	unreachableFactor = 6
	// probeFactor multiplies it to give the time in which a node must answer the first request of a new link.
	probeFactor = 2
	// The timeouts double with each recent suspicion, up to maxSuspicionShift times.
	maxSuspicionShift    = 5
	outageSuspicionShift = 4
	// They are reset after stableFactor times their present length, plus suspicionResetDelay.
	stableFactor        = 3
	suspicionResetDelay = 5 * time.Second
)

type suspicion uint8

const (
	suspicionNone suspicion = iota
	// suspicionSilent means that the node answers no ping: it is paused, unreachable or cut off from all peers.
	suspicionSilent
	// suspicionPartitioned means that the node answers, but reaches none of the shards that calls need.
	suspicionPartitioned
)

// failureDetector decides when the node is at fault. Slow or overloaded shards are never evidence: every
// client would then reconnect and resend at once, which turns a brief stall into a lasting overload.
type failureDetector struct {
	silenceTimeout time.Duration
	// minTimeout is a home node's latest ResponseBatch.min_failover_timeout_ms, with jitter.
	minTimeout time.Duration
	// livenessTime is that of the last pong, or of the last progress.
	livenessTime time.Duration
	// unreachableTime is when the node first reported an unreachable shard after the last progress, or 0.
	unreachableTime      time.Duration
	hasPinged            bool
	suspicion            suspicion
	suspicionTime        time.Duration
	recentSuspicionCount int
	// slowTime is when the node was last silent for silenceTimeout. Until that has ceased, the timeouts stay long.
	slowTime time.Duration
	// idleTime is when the last pending call ended.
	idleTime time.Duration
}

// getSilenceLimit returns the silence after which the node is suspect.
func (d *failureDetector) getSilenceLimit() time.Duration {
	return max(d.silenceTimeout<<d.recentSuspicionCount, d.minTimeout)
}

func (d *failureDetector) getPingDelay() time.Duration { return d.getSilenceLimit() / pingDelayDivisor }

// addTimeoutJitter returns a random duration from timeout to 1.25 times timeout.
func addTimeoutJitter(timeout time.Duration) time.Duration { return timeout/2 + addJitter(timeout/2) }

func (c *Client) getProbeTimeout() time.Duration { return probeFactor * c.options.FailoverTimeout }

// observeCode takes the code of a response. A gateway can produce 1xx and 2xx codes without any shard.
func (c *Client) observeCode(now time.Duration, code meridianv1.Code) {
	switch class := getCodeClass(code); {
	case class != classRefused && class != classNoResult:
		c.recordProgress(now)
	case c.unreachableTime == 0 && (code == meridianv1.Code_CODE_UNAVAILABLE || code == meridianv1.Code_CODE_NO_QUORUM):
		c.unreachableTime = now
	}
}

// endIdleInterval keeps the time without a pending call from counting as silence. The silence before it still counts,
// because the last call may have ended by its own timeout.
func (c *Client) endIdleInterval(now time.Duration) {
	idleDuration := max(0, now-c.idleTime)
	c.livenessTime = min(now, c.livenessTime+idleDuration)
	if c.unreachableTime != 0 {
		c.unreachableTime = min(now, c.unreachableTime+idleDuration)
	}
	c.resetTimeoutsIfStable(now)
}

// recordProgress notes that a shard answered, or that the link is new.
func (c *Client) recordProgress(now time.Duration) {
	c.livenessTime, c.unreachableTime, c.hasPinged = now, 0, false
	c.clearSuspicion()
	c.resetTimeoutsIfStable(now)
}

func (c *Client) recordLiveness(now time.Duration) {
	c.livenessTime, c.hasPinged = now, false
	c.resetTimeoutsIfStable(now)
	if c.suspicion == suspicionSilent {
		c.clearSuspicion()
	}
}

// resetTimeoutsIfStable ends the doubling of the timeouts once the node has been neither suspect nor slow for a while.
func (c *Client) resetTimeoutsIfStable(now time.Duration) {
	if c.recentSuspicionCount > 0 && now-max(c.suspicionTime, c.slowTime) > stableFactor*(c.silenceTimeout<<c.recentSuspicionCount)+suspicionResetDelay {
		c.recentSuspicionCount = 0
	}
}

// recordOutage notes that no node accepted a connection. All of them will be slow when they return, so the
// timeouts start as after outageSuspicionShift suspicions.
func (c *Client) recordOutage(now time.Duration) {
	c.suspicionTime, c.recentSuspicionCount = now, outageSuspicionShift
}

func (c *Client) clearSuspicion() {
	if c.suspicion != suspicionNone && c.cancelDial != nil && c.link != nil {
		c.cancelDial()
	}
	c.suspicion = suspicionNone
}

// checkLink pings a quiet node and starts a failover from a suspect one. timerDelay is how late this
// check runs. It returns the time of the next check.
func (c *Client) checkLink(now, timerDelay time.Duration) time.Duration {
	pingDelay := c.getPingDelay()
	if c.link == nil || c.cancelDial != nil {
		return now + pingDelay
	}
	if timerDelay > pingDelay/2 { // This process was paused or starved, so responses may be waiting unread.
		c.livenessTime += timerDelay
	}
	if c.link.input.hasAdvancedInFrame() { // A pong would wait behind that frame.
		c.recordLiveness(now)
	}
	if now-c.livenessTime >= pingDelay && c.link.isLoopBehind() {
		c.livenessTime = now - pingDelay
		return now + pingDelay
	}
	timeout := c.getSilenceLimit()
	if now-c.livenessTime >= c.silenceTimeout {
		c.slowTime = now
	}
	switch silence := now - c.livenessTime; {
	case c.unreachableTime != 0 && now-max(c.unreachableTime, c.suspicionTime) >= unreachableFactor*timeout && c.book.hasSeveral():
		c.startFailover(now, suspicionPartitioned)
	case silence < pingDelay:
		return c.livenessTime + pingDelay
	case !c.hasPinged:
		c.hasPinged, c.livenessTime = true, now-pingDelay
		c.link.sendPing()
	case now >= max(c.livenessTime, c.suspicionTime)+timeout:
		c.startFailover(now, suspicionSilent)
	default:
		c.link.sendPing() // A node that was cut off dropped the earlier one.
		return min(now+pingDelay, max(c.livenessTime, c.suspicionTime)+timeout)
	}
	return now + pingDelay
}

func (c *Client) startFailover(now time.Duration, cause suspicion) {
	c.suspicion, c.suspicionTime, c.recentSuspicionCount = cause, now, min(c.recentSuspicionCount+1, maxSuspicionShift)
	c.rotation.ReportFailure(c.link.address)
	addresses := c.book.listAfter(c.link.address)
	if cause == suspicionSilent { // The fault may be in the TCP connection alone.
		addresses = append(addresses, c.link.address)
	}
	c.startConnecting(addresses)
}
