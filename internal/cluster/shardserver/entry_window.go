package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// A shard may always have minWindowEntryCount entries in flight, until they hold minWindowCallCount calls.
	minWindowEntryCount = 12
	minWindowCallCount  = 512
	maxWindowEntryCount = 64
	// The window allows for commitDelayFactor times the mean commit delay, in which one entry has a weight of 1/commitDelayDivisor
	// and counts as at most maxCommitDelay.
	commitDelayFactor  = 2
	commitDelayDivisor = 8
	maxCommitDelay     = 100 * time.Millisecond
)

// entryWindow bounds the entries that a leader has proposed and has not begun to execute.
//
// Entries replicate in parallel, so a late commit or a distant follower must not hold back the next proposal. But a shard that
// executes too slowly must keep its backlog in the proposer, where classes have shares. Beyond its minimum, the window
// therefore holds as much as the shard executes while an entry replicates, and in targetApplyTime besides. The size of a checkout
// says little about its cost, so those never exceed the minimum. See journal/design/entry-window.md.
type entryWindow struct {
	entryCount int
	total      entrySize
	// commitDelay is the moving average of the time from a proposal to its commit. It excludes the wait for the apply queue.
	commitDelay time.Duration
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

func (w *entryWindow) observeCommitDelay(delay time.Duration) {
	w.commitDelay += (min(max(delay, 0), maxCommitDelay) - w.commitDelay) / commitDelayDivisor
}

// admitsEntry takes the bytes that the shard executes in targetApplyTime.
func (w *entryWindow) admitsEntry(targetBytes int) bool {
	windowBytes := float64(targetBytes) * float64(targetApplyTime+commitDelayFactor*w.commitDelay) / float64(targetApplyTime)
	return w.entryCount < minWindowEntryCount && w.total.callCount < minWindowCallCount ||
		w.entryCount < maxWindowEntryCount && float64(w.total.byteCount) < windowBytes
}

func (w *entryWindow) admitsCheckouts() bool { return w.total.checkoutCount < minWindowCallCount }
