package node

const (
	// DefaultMemoryLimitBytes is the default of Config.MemoryLimitBytes, except on a large or a small machine.
	DefaultMemoryLimitBytes = 4 << 30
	// MinMemoryLimitBytes is the least Config.MemoryLimitBytes.
	MinMemoryLimitBytes = 128 << 20
	// programBytes is the resident size of the program's code, and of the runtime apart from the heap.
	programBytes = 64 << 20
)

// memoryBudget divides a node's memory limit. What it leaves is for log entries, requests in flight,
// checkpoints and garbage.
type memoryBudget struct {
	residentBytes, storeCacheBytes, historyCacheBytes int64
	// feedBytes bounds the large transactions that feeds hold.
	feedBytes int
	// heapGoalBytes is the size of the heap at which a collection ends. It leaves room for fragmentation, stacks and
	// the runtime's metadata, and for the store's cache, which is outside the Go heap in a build with cgo.
	heapGoalBytes int64
	limitBytes    int64
}

func newMemoryBudget(limitBytes int64) memoryBudget {
	return memoryBudget{
		residentBytes: limitBytes * 40 / 100, storeCacheBytes: limitBytes / 64, historyCacheBytes: limitBytes * 5 / 64,
		heapGoalBytes: min(limitBytes*7/8, max(limitBytes-programBytes, limitBytes*3/4)), limitBytes: limitBytes, feedBytes: int(limitBytes / 4),
	}
}
