package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionGate is a pebble.CompactionScheduler that grants nothing until the store is open. pebble.Open would start a
// compaction that is due, and wait for it. That one is paced, and may take minutes.
type compactionGate struct {
	*pebble.ConcurrencyLimitScheduler
	isOpen atomic.Bool
}

// newCompactionGate wraps the scheduler without a timer. With one compaction at a time none is needed, and its goroutine would
// outlive a failed Open.
func newCompactionGate() *compactionGate {
	return &compactionGate{ConcurrencyLimitScheduler: pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()}
}

// TrySchedule implements pebble.CompactionScheduler.
func (g *compactionGate) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !g.isOpen.Load() {
		return false, nil
	}
	return g.ConcurrencyLimitScheduler.TrySchedule()
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler. The limit is constant.
func (*compactionGate) UpdateGetAllowedWithoutPermission() {}

// open starts the compaction that has waited, if there is one.
func (g *compactionGate) open() {
	g.isOpen.Store(true)
	// The scheduler looks for a waiting compaction whenever one ends.
	if isGranted, handle := g.ConcurrencyLimitScheduler.TrySchedule(); isGranted {
		handle.Done()
	}
}
