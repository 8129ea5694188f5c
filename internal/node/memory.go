package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/dovetailforge/meridian/internal/hugepage"
)

const (
	// DefaultMemoryLimitBytes is the default of Config.MemoryLimitBytes.
	DefaultMemoryLimitBytes = 4 << 30
	// MinMemoryLimitBytes is the least Config.MemoryLimitBytes.
	MinMemoryLimitBytes = 128 << 20

	// gcPercent lets a small heap grow well beyond Go's default before a collection. A large heap
	// reaches the memory limit first.
	gcPercent = 400
)

// memoryBudget divides a node's memory limit. What it leaves is for log entries, requests in flight,
// checkpoints and garbage.
type memoryBudget struct {
	residentBytes, storeCacheBytes, historyCacheBytes int64
	// heapBytes leaves room for the store's cache, which is outside the Go heap in a build with cgo.
	heapBytes int64
}

func newMemoryBudget(limitBytes int64) memoryBudget {
	return memoryBudget{
		residentBytes: limitBytes * 45 / 100, storeCacheBytes: limitBytes / 16, historyCacheBytes: limitBytes / 64,
		heapBytes: limitBytes * 7 / 8,
	}
}

// configureCollector sets what the environment variables GOGC and GOMEMLIMIT have not.
func (b memoryBudget) configureCollector() {
	hugepage.Enable(b.heapBytes)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		b.updateHeapLimit(struct{}{})
	}
}

// getHeapLimit returns the runtime's memory limit for a live heap of liveBytes. A limit close to the live
// heap would make the collector run continuously: the node would slow down, its queues would grow, and
// with them the live heap. So the limit yields when the live heap comes near it.
func (b memoryBudget) getHeapLimit(liveBytes int64) int64 {
	return max(b.heapBytes, liveBytes+liveBytes/3)
}

// updateHeapLimit sets the runtime's memory limit, now and after every collection.
func (b memoryBudget) updateHeapLimit(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	debug.SetMemoryLimit(b.getHeapLimit(int64(samples[0].Value.Uint64())))
	// The next collection frees this object. It holds a pointer so that it has an allocation of its own.
	runtime.AddCleanup(new(*byte), b.updateHeapLimit, struct{}{})
}
