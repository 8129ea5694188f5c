package transport

import (
	"math/bits"
	"sync/atomic"
)

// A monitor tick is lossy if the connection made progress, which excludes a cut, and lost more than one in
// lossySegmentRatio segments. A connection is lossy if lossyTickCount of the last lossWindowTickCount ticks were.
const (
	lossySegmentRatio   = 40
	lossyTickCount      = 2
	lossWindowTickCount = 8
)

// segmentCounts are the kernel's totals for one TCP connection. The first two wrap around.
type segmentCounts struct {
	// lostCount omits the retransmissions that proved needless, as they are if the receiver is only slow. It can therefore fall.
	sentCount, lostCount uint32
	acknowledgedBytes    uint64
}

// lossMeter judges the direction of a connection in which this node sends.
type lossMeter struct {
	previous segmentCounts
	// history has a bit for each tick, the latest in bit 0.
	history atomic.Uint32
}

// recordTick is called only by the monitor.
func (m *lossMeter) recordTick(counts segmentCounts) {
	sentCount, lostCount := counts.sentCount-m.previous.sentCount, counts.lostCount-m.previous.lostCount
	history := m.history.Load() << 1 & (1<<lossWindowTickCount - 1)
	if counts.acknowledgedBytes > m.previous.acknowledgedBytes && int32(lostCount) > int32(sentCount/lossySegmentRatio) {
		history |= 1
	}
	m.previous = counts
	m.history.Store(history)
}

func (m *lossMeter) isLossy() bool { return bits.OnesCount32(m.history.Load()) >= lossyTickCount }
