package shardserver

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// targetApplyTime is how long one entry should occupy the apply queue.
	targetApplyTime = 15 * time.Millisecond
	// costDecay is the weight that earlier entries keep in the estimate of the cost of a byte.
	costDecay = 0.9
	// minEntryBytes keeps the fixed cost of a round from dominating on a starved machine.
	minEntryBytes = 12 << 10
	// Packets come first, but leave at least 1/callShareDivisor of an entry to interactive calls.
	// Checkouts, which may read from disk, have 1/checkoutShareDivisor in addition.
	callShareDivisor     = 3
	checkoutShareDivisor = 8
	// A class refuses calls while its queue has not been empty for maxBacklogTime and holds more than
	// maxBacklogEntryCount shares.
	maxBacklogTime       = 500 * time.Millisecond
	maxBacklogEntryCount = 4
)

// entrySizer keeps an overloaded shard's rounds short and its queues small (journal/design/overload.md).
//
// A transaction across shards needs three or more rounds. If a backlog of new calls made each round long,
// transactions would reach their timeouts, be cancelled and be sent again, and the shard would stay
// busy while it commits almost nothing. So the leader measures how many bytes of log it applies in
// targetApplyTime, gives new calls only what the packets of started transactions leave of that, and
// refuses what would wait for long. A burst that drains within maxBacklogTime is never refused.
type entrySizer struct {
	// entryBytes is the size of an entry that takes targetApplyTime.
	entryBytes atomic.Int64
	// appliedBytes and applyTime are decaying sums. They belong to the apply queue.
	appliedBytes, applyTime float64

	// The remaining fields are under the proposer's mutex.
	// packetBytes is the size of the packets in the latest entry.
	packetBytes int
	// backlogStart is when each class's queue was last empty.
	backlogStart [routing.ClassCount]time.Duration
}

// observeEntry takes the elapsed time of an entry, which includes any wait for a CPU or for the disk.
func (e *entrySizer) observeEntry(size int, elapsed time.Duration) {
	// One pause, such as a collection's, must not shrink the next twenty entries.
	e.applyTime = costDecay*e.applyTime + float64(min(elapsed, 4*targetApplyTime))
	e.appliedBytes = costDecay*e.appliedBytes + float64(size)
	e.entryBytes.Store(int64(min(e.appliedBytes*float64(targetApplyTime)/max(1, e.applyTime), math.MaxInt32)))
}

// getShareBytes returns the size at which an entry takes no further call of class.
func (e *entrySizer) getShareBytes(class routing.Class) int {
	entryBytes, shareBytes := max(minEntryBytes, int(e.entryBytes.Load())), classLimits[class].entryBytes
	switch class {
	case routing.ClassInteractive:
		return min(shareBytes, max(entryBytes-e.packetBytes, entryBytes/callShareDivisor))
	case routing.ClassCheckout:
		return min(shareBytes, entryBytes/checkoutShareDivisor)
	default:
		return shareBytes
	}
}

// admitCall reports whether a call may join a queue of class that holds queuedBytes. Sessions and bulk
// work have only their fixed limits: the first must not be refused, and the second can wait.
func (e *entrySizer) admitCall(class routing.Class, queuedBytes int, now time.Duration) bool {
	if queuedBytes == 0 {
		e.backlogStart[class] = now
	}
	return class == routing.ClassSession || class == routing.ClassBulk ||
		now-e.backlogStart[class] < maxBacklogTime || queuedBytes <= e.getMaxBacklogBytes(class)
}

func (e *entrySizer) getMaxBacklogBytes(class routing.Class) int {
	return maxBacklogEntryCount * e.getShareBytes(class)
}
