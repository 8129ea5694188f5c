// Package clusterclock gives every node the cluster's time: the median of the system clocks of all nodes.
//
// A node derives that time from its monotonic clock, so a jump of its system clock has no effect of its own.
// Once a second it exchanges readings with a time server, which is the first node of the topology group that answers.
// The server thereby has a sample of every system clock. It computes the median, and its replies distribute it.
// If the clocks do not determine the time, a node has an interval that contains it: see estimate.
// See journal/design/cluster-clock.md and journal/design/time-interval.md.
package clusterclock

import (
	"log/slog"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// MaxError bounds the distance of the cluster's time from the range of the correct system clocks, while those
	// are a majority. It is maxUncertainty for the median, and as much for its distribution.
	MaxError = 2 * maxUncertainty
	// MaxOffset is the offset above which a system clock is reported as wrong.
	MaxOffset = 500 * time.Millisecond
	// SampleLifetime is how long a reading counts. A corrected clock may count as wrong for that long.
	SampleLifetime = 5 * time.Second
	// MaxSlewDistance is the largest step of the median that the cluster's time follows without AcceptStep.
	MaxSlewDistance = 5 * time.Second
	// StartDelay is how long a starting node waits for an exact time once it has an interval. It covers the
	// first exchanges of a healthy cluster, which may be slow.
	StartDelay = 2 * pollInterval

	// maxUncertainty is the widest interval that determines the cluster's time.
	maxUncertainty = 500 * time.Millisecond
	pollInterval   = time.Second
	// slewDivisor is the monotonic time in which the cluster's time may gain or lose one unit.
	slewDivisor = 10
	// A node without the cluster's time polls faster, as far as a server can answer all nodes.
	minStartPollInterval     = 25 * time.Millisecond
	startPollIntervalPerNode = time.Millisecond
	// serverTimeout is the silence after which a node also polls the next server.
	serverTimeout = 5 * pollInterval / 2
	// randomPollThreshold is the number of consecutive polls without a server after which a random node is polled too.
	randomPollThreshold = 4
	// maxUnheardPollCount bounds the polls of pollUnheardNodes in a tick. The other running nodes poll the servers themselves.
	maxUnheardPollCount = 8
	// distantPast is a monotonic time before every timeout, with which arithmetic does not overflow.
	distantPast = time.Duration(math.MinInt64 / 4)
)

// Membership lists the nodes whose clocks count.
type Membership struct {
	// Nodes holds every node that has not been removed, and is not empty.
	Nodes []platform.NodeID
	// ExpectedCount, if above len(Nodes), includes the nodes that a new cluster still waits for.
	ExpectedCount int
	// Servers holds the time servers, in the same order on all nodes.
	Servers []platform.NodeID
	// HasReplica reports whether a node holds a replica of any group.
	HasReplica func(platform.NodeID) bool
}

// Options configures a Clock.
type Options struct {
	NodeID  platform.NodeID
	Runtime platform.Runtime
	// Network must not have started: New sets the handler of ServiceClock.
	Network platform.Network
	Logger  *slog.Logger
	// AcceptsSteps makes the time follow a step of any size without AcceptStep. It is for a development cluster, whose
	// machine sleeps or whose clock a test sets. Elsewhere, wrong clocks would put the timestamps ahead for good
	// (journal/design/time-interval.md).
	AcceptsSteps bool
}

// Clock is a platform.Runtime whose WallTime is the lower bound of the cluster's time. It is safe for concurrent use.
type Clock struct {
	platform.Runtime
	options     Options
	queue       platform.Queue
	incarnation uint64
	// bounds is the result of estimate.getBounds, or nil until IsKnown.
	bounds   atomic.Pointer[interval]
	suspends suspendDetector

	mutex      sync.Mutex
	membership Membership
	peers      map[platform.NodeID]*peer
	estimate   estimate
	startTime  time.Duration
	// medianTime is when this node last confirmed the time with its own samples.
	medianTime time.Duration
	// unboundedTime is the last tick at which the estimate had no lower bound, and minorityTime the last at which the
	// samples of the nodes with replicas gave none.
	unboundedTime, minorityTime time.Duration
	failedPollCount             int
	// loggedStatus is the Status at the last call of logStatusChange.
	loggedStatus Status
	// roundTrips holds the durations of the latest exchanges, in a ring whose next element is at exchangeCount.
	roundTrips    [16]time.Duration
	exchangeCount int
}

// peer is the state of the exchange with another node.
type peer struct {
	incarnation uint64
	// monotonicOffset bounds the peer's monotonic time minus this node's.
	monotonicOffset interval
	// systemOrigin bounds the peer's system time minus this node's monotonic time. It was read at or after sampleTime.
	systemOrigin interval
	sampleTime   time.Duration
	// receiveTime is that of the last frame, and serveTime that of the last reply with a recently confirmed time.
	receiveTime, serveTime time.Duration
}

// hasSample reports whether p, which may be nil, has a reading that is at most SampleLifetime old.
func (p *peer) hasSample(now time.Duration) bool {
	return p != nil && now-p.sampleTime <= SampleLifetime
}

// New returns a Clock that does nothing until Start.
func New(options Options) *Clock {
	c := &Clock{
		Runtime: options.Runtime, options: options, queue: options.Runtime.NewQueue("clock"), incarnation: options.Runtime.Random() | 1,
		peers: map[platform.NodeID]*peer{}, estimate: newEstimate(unbounded.low), medianTime: distantPast,
		unboundedTime: options.Runtime.MonotonicTime(), minorityTime: options.Runtime.MonotonicTime(),
	}
	c.suspends.reporter, _ = options.Runtime.(suspendReporter)
	options.Network.Handle(platform.ServiceClock, c.receiveFrame)
	return c
}

// SetMembership replaces the membership. It must be called before Start.
func (c *Clock) SetMembership(membership Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.membership = membership
}

// Start begins to poll.
func (c *Clock) Start() {
	c.startTime = c.MonotonicTime()
	c.queue.Post(c.runTick)
}

// Close ends the polls.
func (c *Clock) Close() { c.queue.Close() }

// IsKnown reports whether the node has a lower bound of the cluster's time. Once true, it stays true.
func (c *Clock) IsKnown() bool { return c.bounds.Load() != nil }

// GetTimeBounds returns the interval that contains the cluster's time, in Unix nanoseconds. The bounds are equal
// while the time is exact, and are 0 and math.MaxInt64 until IsKnown. They may step in either direction.
func (c *Clock) GetTimeBounds() (earliestTime, latestTime int64) {
	monotonicTime := c.MonotonicTime()
	if c.hasSystemClockMoved(monotonicTime) {
		c.mutex.Lock()
		c.applySuspend(c.MonotonicTime())
		c.mutex.Unlock()
	}
	bounds, now := c.bounds.Load(), int64(monotonicTime)
	if bounds == nil {
		return 0, math.MaxInt64
	}
	return max(1, bounds.low+now), max(1, min(bounds.high, math.MaxInt64-now)+now)
}

// WallTime returns the earliestTime of GetTimeBounds.
func (c *Clock) WallTime() int64 {
	earliestTime, _ := c.GetTimeBounds()
	return earliestTime
}

// StepOnlyClock calls stepSystemClock, and makes the cluster's time follow at once. This node must be the cluster's only one.
func (c *Clock) StepOnlyClock(stepSystemClock func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	stepSystemClock()
	now, origin := c.MonotonicTime(), c.measureSystemOrigin().high
	c.estimate = newEstimate(unbounded.low)
	c.estimate.addOwnMedian(interval{origin, origin}, origin, now)
	c.publishBounds(now)
}

// publishBounds is called with mutex held, after each change of estimate.
func (c *Clock) publishBounds(now time.Duration) {
	bounds, previous := c.estimate.getBounds(), c.bounds.Load()
	switch {
	case !bounds.hasLowerBound():
		c.unboundedTime = now
	case previous == nil && bounds.low != bounds.high && now-c.unboundedTime < StartDelay:
	case previous == nil || *previous != bounds:
		c.bounds.Store(new(bounds))
	}
}

// measureSystemOrigin bounds the system time minus the monotonic time. The thread may be preempted between the readings.
func (c *Clock) measureSystemOrigin() interval {
	before, systemTime, after := c.MonotonicTime(), c.Runtime.WallTime(), c.MonotonicTime()
	return interval{systemTime - int64(after), systemTime - int64(before)}
}

func (c *Clock) runTick() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.MonotonicTime()
	c.applySuspend(now)
	maps.DeleteFunc(c.peers, func(_ platform.NodeID, p *peer) bool { return now-p.receiveTime > SampleLifetime })
	if bounds := c.computeMedian(now); !c.pollUnheardNodes(bounds, now) && c.estimate.addOwnMedian(bounds, c.measureSystemOrigin().low, now) {
		c.medianTime = now
	}
	if c.estimate.slewOrigin(now); c.options.AcceptsSteps && c.estimate.getPendingStep(now) != 0 {
		c.estimate.acceptStep(now)
	}
	c.publishBounds(now)
	c.pollServers(now)
	c.logStatusChange(now)
	delay := pollInterval
	if !c.IsKnown() {
		delay = min(delay, max(minStartPollInterval, time.Duration(len(c.membership.Nodes))*startPollIntervalPerNode))
	}
	c.queue.PostAfter(delay, c.runTick)
}

// computeMedian bounds the median with the samples that this node has. If a starting cluster has had too few for
// SampleLifetime, the silent nodes without replicas do not count: they may have been drained and switched off.
func (c *Clock) computeMedian(now time.Duration) interval {
	samples := []interval{c.measureSystemOrigin()}
	for _, node := range c.membership.Nodes {
		if p := c.peers[node]; p.hasSample(now) {
			samples = append(samples, p.systemOrigin)
		}
	}
	bounds := boundMedian(samples, max(len(c.membership.Nodes), c.membership.ExpectedCount))
	if bounds.hasLowerBound() || c.estimate.hasOrigin || c.membership.ExpectedCount > len(c.membership.Nodes) {
		c.minorityTime = now
		return bounds
	}
	clockCount := len(samples)
	for _, node := range c.membership.Nodes {
		if node != c.options.NodeID && !c.peers[node].hasSample(now) && c.membership.HasReplica(node) {
			clockCount++
		}
	}
	reduced, delay := boundMedian(samples, clockCount), SampleLifetime
	if !reduced.isNarrow() {
		// publishBounds withholds an interval for the rest of SampleLifetime.
		delay -= StartDelay
	}
	if !reduced.hasLowerBound() {
		c.minorityTime = now
	} else if now-c.minorityTime >= delay {
		return reduced
	}
	return bounds
}

// pollUnheardNodes reports whether a starting node must wait before it takes medianBounds as exact. A node that it has not heard from
// may still be running, with the time from before a step of the clocks.
func (c *Clock) pollUnheardNodes(medianBounds interval, now time.Duration) (mustWait bool) {
	if c.estimate.hasOrigin || !medianBounds.isNarrow() || now-c.startTime >= StartDelay {
		return false
	}
	pollCount := 0
	for _, node := range c.membership.Nodes {
		if node != c.options.NodeID && !c.peers[node].hasSample(now) && pollCount < maxUnheardPollCount {
			c.sendMessage(node, false)
			pollCount++
		}
	}
	return pollCount > 0
}

// pollServers polls the servers up to the first that works, so all nodes return to an earlier one when it recovers.
func (c *Clock) pollServers(now time.Duration) {
	for _, server := range c.membership.Servers {
		serveTime := c.medianTime
		if server != c.options.NodeID {
			c.sendMessage(server, false)
			if serveTime = distantPast; c.peers[server] != nil {
				serveTime = c.peers[server].serveTime
			}
		}
		if now-serveTime <= serverTimeout {
			c.failedPollCount = 0
			return
		}
	}
	if c.failedPollCount++; c.failedPollCount > randomPollThreshold {
		if node := c.membership.Nodes[c.Random()%uint64(len(c.membership.Nodes))]; node != c.options.NodeID {
			c.sendMessage(node, false)
		}
	}
}
