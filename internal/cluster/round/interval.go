package round

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// intervalUnit is just under a millisecond. Rounds of whole milliseconds would keep their phase to the kernel's tick, at which
	// a CPU profile takes its samples, so it would see only some parts of a round.
	intervalUnit = 990 * time.Microsecond
	// MaxInterval bounds a round. A forwarded action on two shards waits for two and a half rounds on average.
	MaxInterval = 8 * time.Millisecond
	// minInterval is the shortest round. Below it, the timers would cost more than they save.
	minInterval = 400 * time.Microsecond

	// consensusWriteCount is the cost of a round's syncs, entries and Raft frames, in writes to a peer.
	consensusWriteCount = 12
	// writesPerProcessor is the writes a second that a fully loaded node spends on rounds, for each processor. With its read
	// and its wakeups, a write costs 30 to 50 µs, so that is about 4% of the node's CPU.
	writesPerProcessor = 900
	// A node below its full load has CPU to spare. The interval that it needs is its cost of a round, in writes, times its
	// calls a second, divided by rampDivisor.
	rampDivisor = 60e6

	// The rate of calls is measured over rateWindow. It follows an increase at once, and a decrease with rateTimeConstant, so
	// that a stall does not end the rounds just before its backlog arrives.
	rateWindow       = 50 * time.Millisecond
	rateTimeConstant = 200 * time.Millisecond
	// burstCallCount calls end the window of an idle node early.
	burstCallCount = 512
)

// Tuning determines the length of a round.
type Tuning struct {
	// ProcessorCount is the number of processors that the node may use.
	ProcessorCount int
	// LoadedInterval, unless it is 0, is the interval at full load. By default that follows from the processors and the peers.
	LoadedInterval time.Duration
	// IsAlwaysLoaded selects the interval of full load at any rate. It is for simulations, whose rates are low.
	IsAlwaysLoaded bool
}

// ComputeInterval returns the length of a round on a node with peerCount peers, or 0 if it is idle.
//
// The interval at full load is a multiple of intervalUnit, so that similar machines agree on it. At a lower load it is halved
// until it fits, so that such a node still sends at each PhaseSend of the others.
func (t Tuning) ComputeInterval(peerCount int, callsPerSecond float64) time.Duration {
	writeCount := time.Duration(peerCount + consensusWriteCount)
	interval := t.LoadedInterval
	if interval == 0 {
		interval = writeCount * time.Second / time.Duration(writesPerProcessor*max(t.ProcessorCount, 1))
		interval = min(max(interval.Round(intervalUnit), intervalUnit), MaxInterval.Truncate(intervalUnit))
	}
	if t.IsAlwaysLoaded {
		return interval
	}
	for neededSeconds := float64(writeCount) * callsPerSecond / rampDivisor; interval.Seconds() > neededSeconds*math.Sqrt2; interval /= 2 {
		if interval/2 < minInterval {
			return 0
		}
	}
	return interval
}

// loadMeter measures a node's calls a second.
type loadMeter struct {
	// count is the number of calls since the MonotonicTime startTime.
	count, startTime atomic.Int64
	// rate belongs to the caller of updateRate.
	rate float64
}

func (m *loadMeter) isUpdateDue(now time.Duration, isIdle bool) bool {
	return now-time.Duration(m.startTime.Load()) >= rateWindow || isIdle && m.count.Load() >= burstCallCount
}

// updateRate starts another window, and returns the rate.
func (m *loadMeter) updateRate(now time.Duration) float64 {
	elapsed := max(now-time.Duration(m.startTime.Swap(int64(now))), rateWindow)
	m.rate = max(float64(m.count.Swap(0))/elapsed.Seconds(), m.rate*math.Exp(-float64(elapsed)/float64(rateTimeConstant)))
	return m.rate
}
