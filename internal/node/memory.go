package node

import (
	"os"
	"runtime/debug"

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
		debug.SetMemoryLimit(b.heapBytes)
	}
}
