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
	// leasedReserveBytes is what the accounts of online players may take beyond residentBytes.
	leasedReserveBytes int64
	// feedBytes bounds the large transactions that feeds hold.
	feedBytes int
	// heapGoalBytes is the size of the heap at which a collection ends. It leaves room for fragmentation, stacks and
	// the runtime's metadata, and for the store's cache, which is outside the Go heap in a build with cgo.
	heapGoalBytes int64
	// maxHeapGoalBytes replaces it for a live heap that needs more.
	maxHeapGoalBytes int64
	limitBytes       int64
}

func newMemoryBudget(limitBytes int64) memoryBudget {
	return memoryBudget{
		residentBytes: limitBytes * 40 / 100, storeCacheBytes: limitBytes / 64, historyCacheBytes: limitBytes * 5 / 64,
		heapGoalBytes: computeHeapGoal(limitBytes), limitBytes: limitBytes, feedBytes: int(limitBytes / 4),
	}.withCeiling(limitBytes)
}

func computeHeapGoal(limitBytes int64) int64 {
	return min(limitBytes*7/8, max(limitBytes-programBytes, limitBytes*3/4))
}

// withCeiling returns the budget in which online players may take the node to ceilingBytes, if that is above its limit. They get up
// to 55% of that. Above 40%, collections become more frequent, which costs far less than evictions.
func (b memoryBudget) withCeiling(ceilingBytes int64) memoryBudget {
	ceilingBytes = max(ceilingBytes, b.limitBytes)
	b.leasedReserveBytes, b.maxHeapGoalBytes = ceilingBytes*55/100-b.residentBytes, computeHeapGoal(ceilingBytes)
	return b
}
