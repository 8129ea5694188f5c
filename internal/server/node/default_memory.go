package node

import (
	"cmp"
	"runtime"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// A node with largeProcessorCount processors allocates fast enough to collect every 3 s within DefaultMemoryLimitBytes.
// Its default is twice that, if it has largeMemoryBytes, which leaves room for several such nodes.
const (
	largeProcessorCount = 8
	largeMemoryBytes    = 60 << 30
)

// FindDefaultMemoryLimit returns the default of Config.MemoryLimitBytes for this process.
func FindDefaultMemoryLimit() uint64 {
	return computeDefaultMemoryLimit(runtime.GOMAXPROCS(0), findMemoryBytes())
}

// FindDefaultMemoryCeiling returns the Config.MemoryCeilingBytes that goes with FindDefaultMemoryLimit. That stays low because
// a node grows its heap to it under any load, and several nodes may share a machine.
func FindDefaultMemoryCeiling() uint64 { return findMemoryBytes() / 2 }

// findMemoryBytes returns the memory of the process's cgroup or machine, or 0 if it is unknown.
func findMemoryBytes() uint64 {
	memoryBytes, _ := memlimit.FromSystem()
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(cmp.Or(memoryBytes, limitBytes), limitBytes)
	}
	return memoryBytes
}

// computeDefaultMemoryLimit leaves half of memoryBytes, which is 0 if unknown, to the page cache and to peaks above the limit.
func computeDefaultMemoryLimit(processorCount int, memoryBytes uint64) uint64 {
	switch {
	case memoryBytes == 0:
		return DefaultMemoryLimitBytes
	case processorCount >= largeProcessorCount && memoryBytes >= largeMemoryBytes:
		return 2 * DefaultMemoryLimitBytes
	default:
		return max(MinMemoryLimitBytes, min(DefaultMemoryLimitBytes, memoryBytes/2))
	}
}
