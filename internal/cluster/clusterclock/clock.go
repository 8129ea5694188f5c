// Package clusterclock gives every node the cluster's time: the median of the system clocks of all nodes.
//
// A node derives that time from its monotonic clock, so a jump of its system clock has no effect of its own.
// Once a second it exchanges readings with a time server, which is the first node of the topology group that answers.
// The server thereby has a sample of every system clock. It computes the median, and its replies distribute it.
// See journal/cluster-clock.md.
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
	// FallbackDelay is how long a starting cluster waits for the nodes that would determine the median.
	FallbackDelay = 30 * time.Second

	// maxUncertainty is the widest interval that determines the cluster's time.
	maxUncertainty = 500 * time.Millisecond
	pollInterval   = time.Second
	// A node without the cluster's time polls faster, as far as a server can answer all nodes.
	minStartPollInterval     = 25 * time.Millisecond
	startPollIntervalPerNode = time.Millisecond
	// serverTimeout is the silence after which a node also polls the next server.
	serverTimeout = 5 * pollInterval / 2
	// randomPollThreshold is the number of consecutive polls without a server after which a random node is polled too.
	randomPollThreshold = 4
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
}

// Clock is a platform.Runtime whose WallTime is the cluster's time. It is safe for concurrent use.
type Clock struct {
	platform.Runtime
	options     Options
	queue       platform.Queue
	incarnation uint64
	// origin is the cluster's time minus the monotonic time. It is valid once isKnown is set, which is final.
	origin  atomic.Int64
	isKnown atomic.Bool

	mutex      sync.Mutex
	membership Membership
	peers      map[platform.NodeID]*peer
	// medianTime is when this node last determined the median. confirmTime is when any node did, as far as origin reflects it.
	medianTime, confirmTime time.Duration
	// fallbackTime is when the fallback is due, or distantPast while too few nodes are up for it.
	fallbackTime      time.Duration
	failedPollCount   int
	isReportedAsWrong bool
	// isOriginStale is set from the detection of a suspend, which leaves origin too low, until origin is confirmed.
	isOriginStale bool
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
		peers: map[platform.NodeID]*peer{}, medianTime: distantPast, confirmTime: distantPast, fallbackTime: distantPast,
	}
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
func (c *Clock) Start() { c.queue.Post(c.runTick) }

// Close ends the polls.
func (c *Clock) Close() { c.queue.Close() }

// IsKnown reports whether the node has learned the cluster's time. Once true, it stays true.
func (c *Clock) IsKnown() bool { return c.isKnown.Load() }

// WallTime returns the cluster's time in Unix nanoseconds, or 0 until IsKnown. It may step in either direction.
func (c *Clock) WallTime() int64 {
	if !c.IsKnown() {
		return 0
	}
	return c.origin.Load() + int64(c.MonotonicTime())
}

// GetOffset returns the system time minus the cluster's time, or 0 until IsKnown.
func (c *Clock) GetOffset() time.Duration {
	if !c.IsKnown() {
		return 0
	}
	return time.Duration(c.measureSystemOrigin().clamp(c.origin.Load()) - c.origin.Load())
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
	maps.DeleteFunc(c.peers, func(_ platform.NodeID, p *peer) bool { return now-p.receiveTime > SampleLifetime })
	c.applyMedian(now)
	c.pollServers(now)
	c.logOffsetChange()
	delay := pollInterval
	if !c.IsKnown() {
		delay = min(delay, max(minStartPollInterval, time.Duration(len(c.membership.Nodes))*startPollIntervalPerNode))
	}
	c.queue.PostAfter(delay, c.runTick)
}

// applyMedian corrects origin with the samples that this node has.
func (c *Clock) applyMedian(now time.Duration) {
	samples := []interval{c.measureSystemOrigin()}
	for _, node := range c.membership.Nodes {
		if p := c.peers[node]; p.hasSample(now) {
			samples = append(samples, p.systemOrigin)
		}
	}
	median := boundMedian(samples, max(len(c.membership.Nodes), c.membership.ExpectedCount))
	if c.restrictOrigin(median); median.isNarrow() {
		c.medianTime, c.confirmTime, c.isOriginStale = now, now, false
	}
	if !c.IsKnown() && c.membership.ExpectedCount <= len(c.membership.Nodes) {
		c.applyFallback(now, samples)
	}
}

// applyFallback sets the time of a cluster that has started with too few agreeing clocks. It ignores the silent nodes
// without replicas, and takes the lowest possible median: a time that is behind can be corrected, but one that is ahead is permanent.
func (c *Clock) applyFallback(now time.Duration, samples []interval) {
	clockCount := len(samples)
	for _, node := range c.membership.Nodes {
		if node != c.options.NodeID && !c.peers[node].hasSample(now) && c.membership.HasReplica(node) {
			clockCount++
		}
	}
	switch lowest := boundMedian(samples, clockCount).low; {
	case lowest == unbounded.low:
		c.fallbackTime = distantPast
	case c.fallbackTime == distantPast:
		c.fallbackTime = now + FallbackDelay
	case now >= c.fallbackTime:
		c.options.Logger.Warn("no majority of the clocks agrees: using the lowest time that a majority has reached", "clock_count", len(samples))
		c.restrictOrigin(interval{lowest, lowest})
	}
}

// restrictOrigin moves origin into bounds. The first origin needs narrow bounds, and is the system clock's if that is within them.
func (c *Clock) restrictOrigin(bounds interval) {
	if c.IsKnown() {
		c.origin.Store(bounds.clamp(c.origin.Load()))
	} else if bounds.isNarrow() {
		c.origin.Store(bounds.clamp(c.measureSystemOrigin().low))
		c.isKnown.Store(true)
	}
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

func (c *Clock) logOffsetChange() {
	offset := c.GetOffset()
	switch isWrong := offset.Abs() > MaxOffset; {
	case isWrong == c.isReportedAsWrong:
		return
	case isWrong:
		c.options.Logger.Warn("the system clock differs from the cluster's time", "offset", offset)
	default:
		c.options.Logger.Info("the system clock agrees with the cluster's time again", "offset", offset)
	}
	c.isReportedAsWrong = !c.isReportedAsWrong
}
