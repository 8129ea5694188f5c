package gateway

import (
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// concurrencyBytesPerProcessor is the cost of about 3,400 requests, or 100 ms of a processor's work.
	concurrencyBytesPerProcessor = 2 << 20
	// An action is prompt if it is answered within targetActionLatency of its admission.
	targetActionLatency = 30 * time.Millisecond
	// stallMarginDivisor divides the base limit to give what a window without an answer admits.
	stallMarginDivisor = 16
	// ordersPerProcessor is the limit of one book.
	ordersPerProcessor = 768
	// Books are spread over bookCounterCount counters by their commodity.
	bookCounterCount = 1021
)

// concurrencyLimiter bounds the cost of the interactive requests that streams have in flight (journal/overload.md).
//
// Beyond what keeps the processors busy, more requests in flight only lengthen every consensus round. Reservations
// are then held for longer, the transactions of popular accounts wait for each other until they are cancelled, and
// throughput falls. The excess waits in queueAdmission instead, where it holds nothing and costs nothing.
//
// Requests that wait for a failed or slow shard use no processor. So while most answers are prompt, the limit stays
// above the usage, however high that is.
type concurrencyLimiter struct {
	baseBytes  int64
	limitBytes atomic.Int64
}

// closeWindow takes the replies of a window, and the cost of the requests in flight at its end. A window without any
// answer admits a few more requests, because those in flight may all wait for one slow shard or archive.
func (l *concurrencyLimiter) closeWindow(sample loadSample, usedBytes int64) {
	if sample.answeredBytes == 0 && sample.actionCount == 0 {
		l.limitBytes.Store(max(l.limitBytes.Load(), usedBytes+l.baseBytes/stallMarginDivisor))
		return
	}
	// The margin goes from baseBytes if no action exceeded targetActionLatency to -baseBytes if all did.
	marginBytes := l.baseBytes - 2*l.baseBytes*sample.overTargetCount/max(1, sample.actionCount)
	l.limitBytes.Store(max(l.baseBytes, usedBytes+marginBytes))
}

// bookLimiter bounds the new orders in flight for each book. One shard executes all of a book's orders, so a book
// beyond saturation would otherwise fill the node's concurrency limit, and every other request would wait behind it.
type bookLimiter struct {
	limit int32
	_     [60]byte
	// inFlightCounts is indexed by the results of getBookIndex.
	inFlightCounts [1 + bookCounterCount]atomic.Int32
}

// getBookIndex returns the index of the counter for request, or 0 if it places no order.
func getBookIndex(request *meridianv1.Request) uint16 {
	if order := request.GetAction().GetPlaceOrder(); order != nil {
		return uint16(1 + order.Commodity%bookCounterCount)
	}
	return 0
}

func (l *bookLimiter) hasCapacity(bookIndex uint16) bool {
	return bookIndex == 0 || l.inFlightCounts[bookIndex].Load() < l.limit
}

func (l *bookLimiter) addOrders(bookIndex uint16, count int32) {
	if bookIndex != 0 {
		l.inFlightCounts[bookIndex].Add(count)
	}
}
