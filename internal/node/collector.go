package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/dovetailforge/meridian/internal/hugepage"
)

const (
	// maxGCPercent lets a small heap grow well beyond Go's default before a collection.
	maxGCPercent = 400
	// minGCPercent applies even if the heap then exceeds its budget. With less the collector would run
	// continuously: the node would slow down, its queues would grow, and with them the live heap.
	minGCPercent = 20
	// minPopulatedBytes is the least heap goal whose memory is made resident in advance. An idle node stays below it.
	minPopulatedBytes = 256 << 20
)

// collectorSettings are the parameters of Go's collector for one size of the live heap.
//
// The percentage sets the heap goal. The runtime's memory limit is above that and only catches a sudden growth: near the
// limit, the runtime returns free pages to the kernel in every cycle, and the apply queues then fault them in again.
type collectorSettings struct{ gcPercent, memoryLimitBytes int64 }

func (b memoryBudget) getCollectorSettings(liveBytes int64) collectorSettings {
	percent := min(max((b.heapGoalBytes-liveBytes)*100/max(liveBytes, 1), minGCPercent), maxGCPercent)
	return collectorSettings{gcPercent: percent, memoryLimitBytes: max(b.runtimeBytes, liveBytes*(100+2*minGCPercent)/100)}
}

// configureCollector adapts the collector to the live heap for the life of the process, unless the environment
// variable GOGC or GOMEMLIMIT is set.
func (b memoryBudget) configureCollector() {
	heap := hugepage.Enable(b.runtimeBytes)
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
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

// adaptCollector updates the settings after each collection, and offers the new heap goal to goals.
func (b memoryBudget) adaptCollector(goals chan<- int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for previous := (collectorSettings{}); ; waitForCollection() {
		metrics.Read(samples)
		liveBytes := int64(samples[0].Value.Uint64())
		settings := b.getCollectorSettings(liveBytes)
		// Each of these calls stops all goroutines.
		if settings.gcPercent != previous.gcPercent {
			debug.SetGCPercent(int(settings.gcPercent))
		}
		if settings.memoryLimitBytes != previous.memoryLimitBytes {
			debug.SetMemoryLimit(settings.memoryLimitBytes)
		}
		previous = settings
		if goalBytes := liveBytes * (100 + settings.gcPercent) / 100; goalBytes >= minPopulatedBytes && len(goals) == 0 {
			goals <- goalBytes
		}
	}
}

func waitForCollection() {
	collected := make(chan struct{})
	// The next collection frees this object. It holds a pointer so that it has an allocation of its own.
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, collected)
	<-collected
}
