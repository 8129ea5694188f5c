package shardserver

import "github.com/dovetailforge/meridian/internal/cluster/routing"

const (
	// A shard may always have minWindowEntryCount entries in flight, until they hold minWindowCallCount calls.
	minWindowEntryCount = 12
	minWindowCallCount  = 512
	maxWindowEntryCount = 64
)

// entryWindow bounds the entries that a leader has proposed and has not begun to execute.
//
// Entries replicate in parallel, so a late commit or a distant follower must not hold back the next proposal. But a shard that
// executes too slowly must keep its backlog in the proposer, where classes have shares. Beyond its minimum, the window
// therefore holds as much as the shard executes in targetApplyTime. The size of a checkout says little about its cost, so
// those never exceed the minimum.
type entryWindow struct {
	entryCount int
	total      entrySize
}

// entrySize describes one entry, or a sum of them.
type entrySize struct{ callCount, checkoutCount, byteCount int }

func countCheckouts(calls []routing.Call) (checkoutCount int) {
	for index := range calls {
		if calls[index].Class == routing.ClassCheckout {
			checkoutCount++
		}
	}
	return checkoutCount
}

func (w *entryWindow) addEntry(size entrySize) { w.changeTotal(size, 1) }

func (w *entryWindow) removeEntry(size entrySize) { w.changeTotal(size, -1) }

func (w *entryWindow) changeTotal(size entrySize, sign int) {
	w.entryCount += sign
	w.total = entrySize{w.total.callCount + sign*size.callCount, w.total.checkoutCount + sign*size.checkoutCount, w.total.byteCount + sign*size.byteCount}
}

// admitsEntry takes the bytes that the shard executes in targetApplyTime.
func (w *entryWindow) admitsEntry(targetBytes int) bool {
	return w.entryCount < minWindowEntryCount && w.total.callCount < minWindowCallCount ||
		w.entryCount < maxWindowEntryCount && w.total.byteCount < targetBytes
}

func (w *entryWindow) admitsCheckouts() bool { return w.total.checkoutCount < minWindowCallCount }
