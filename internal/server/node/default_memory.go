package node

import (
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
	// A machine whose memory is unknown counts as small.
	memoryBytes, _ := memlimit.FromSystem()
	if limitBytes, err := memlimit.FromCgroup(); err == nil {
		memoryBytes = min(memoryBytes, limitBytes)
	}
	return computeDefaultMemoryLimit(runtime.GOMAXPROCS(0), memoryBytes)
}

func computeDefaultMemoryLimit(processorCount int, memoryBytes uint64) uint64 {
	if processorCount >= largeProcessorCount && memoryBytes >= largeMemoryBytes {
		return 2 * DefaultMemoryLimitBytes
	}
	return DefaultMemoryLimitBytes
}
