package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/hugepage"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

const (
	// maxGCPercent lets a small heap grow well beyond Go's default before a collection.
	maxGCPercent = 400
	// minGCPercent applies even if the heap then exceeds its budget. With less the collector would run
	// continuously: the node would slow down, its queues would grow, and with them the live heap.
	minGCPercent = 20
	// grownGCPercent applies between memoryBudget.heapGoalBytes and maxHeapGoalBytes.
	grownGCPercent   = 75
	heapPollInterval = 100 * time.Millisecond
)

// getGCPercent returns the growth of a live heap of liveBytes at which the next collection ends.
func (b memoryBudget) getGCPercent(liveBytes int64) int64 {
	goalBytes := max(b.heapGoalBytes, min(b.maxHeapGoalBytes, liveBytes*(100+grownGCPercent)/100))
	return min(max((goalBytes-liveBytes)*100/max(liveBytes, 1), minGCPercent), maxGCPercent)
}

// getRuntimeLimit returns the runtime's memory limit for a live heap of liveBytes. It is a sixth above the heap goal.
func (b memoryBudget) getRuntimeLimit(liveBytes int64) int64 {
	return max(b.heapGoalBytes, liveBytes*(100+b.getGCPercent(liveBytes))/100) / 6 * 7
}

// configureCollector keeps the heap goal within the budget for the life of the process, unless the environment
// variable GOGC is set.
//
// The runtime's memory limit is only a ceiling above that goal, for a live heap that grows faster than it is polled and for
// fragmentation. Near that limit the runtime returns free pages to the kernel in every cycle, and the apply queues then
// fault them in again.
func (b memoryBudget) configureCollector() {
	heap := hugepage.Enable(max(b.limitBytes, min(b.maxHeapGoalBytes, 2*b.limitBytes)))
	if os.Getenv("GOGC") != "" {
		return
	}
	goals := make(chan int64, 1)
	go func() {
		for goalBytes := range goals {
			heap.Populate(goalBytes)
		}
	}()
	go b.adaptCollector(goals)
}

// adaptCollector follows the size of the live heap, and offers each heap goal to goals.
func (b memoryBudget) adaptCollector(goals chan<- int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, ceilingBytes := int64(0), int64(0); ; time.Sleep(heapPollInterval) {
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64())
		// SetGCPercent stops all goroutines.
		if next := b.getGCPercent(liveBytes); next != percent {
			percent = next
			debug.SetGCPercent(int(percent))
		}
		if next := b.getRuntimeLimit(liveBytes); next != ceilingBytes && os.Getenv("GOMEMLIMIT") == "" {
			ceilingBytes = next
			debug.SetMemoryLimit(ceilingBytes)
		}
		if len(goals) == 0 {
			goals <- liveBytes * (100 + percent) / 100
		}
	}
}

// makeReplicaTuning lets the followers use two fifths of processorCount, which is their part of a loaded node's work, and none during a collection.
func makeReplicaTuning(processorCount int) replica.Tuning {
	return replica.Tuning{
		CatchUpCount: (processorCount + 1) / 2, MaxApplyingCount: max(2, (2*processorCount+2)/5), IsCollecting: new(pacing.CollectionDetector).IsCollecting,
	}
}
