package hugepage

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const stepBytes = 64 << 20

// Enable asks the kernel to back the next heapBytes of the Go heap with transparent huge pages.
// Most accesses to resident state miss the TLB, and under virtualization that doubles the cost of a cache miss.
//
// The runtime has no such option, but it keeps and reuses the address ranges that it has mapped. So the
// function allocates that much without touching it, sets the advice on the ranges, and frees them. It
// does nothing unless the kernel awaits such advice and lets a process map memory that it does not use.
func Enable(heapBytes int64) {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if !bytes.Contains(mode, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) {
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var ranges [][]byte
	for range heapBytes / stepBytes {
		ranges = append(ranges, make([]byte, stepBytes))
	}
	// Freed ranges are returned to the kernel, which keeps the advice.
	for _, mapped := range ranges {
		if unix.Madvise(mapped, unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	runtime.KeepAlive(ranges)
	debug.FreeOSMemory()
}
