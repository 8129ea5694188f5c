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
	memoryBytes, _ := memlimit.FromSystem()
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(cmp.Or(memoryBytes, limitBytes), limitBytes)
	}
	return computeDefaultMemoryLimit(runtime.GOMAXPROCS(0), memoryBytes)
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
