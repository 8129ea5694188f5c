package hugepage

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	stepBytes     = 64 << 20
	hugePageBytes = 2 << 20
)

// Heap is the part of the Go heap's address space that has huge pages. It is not safe for concurrent use.
type Heap struct {
	// addresses holds the starts of ranges of stepBytes, in ascending order.
	addresses      []uintptr
	populatedBytes int64
}

// Enable asks the kernel to back the next heapBytes of the Go heap with transparent huge pages.
// Most accesses to resident state miss the TLB, and under virtualization that doubles the cost of a cache miss.
//
// The runtime has no such option, but it keeps and reuses the address ranges that it has mapped. So the
// function allocates that much without touching it, sets the advice on the ranges, and frees them. It
// does nothing unless the kernel awaits such advice and lets a process map memory that it does not use.
func Enable(heapBytes int64) *Heap {
	heap := new(Heap)
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if !bytes.Contains(mode, []byte("[madvise]")) || bytes.HasPrefix(overcommit, []byte("2")) {
		return heap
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
		heap.addresses = append(heap.addresses, uintptr(unsafe.Pointer(&mapped[0])))
	}
	runtime.KeepAlive(ranges)
	debug.FreeOSMemory()
	slices.Sort(heap.addresses)
	return heap
}

// Populate makes the lowest heapBytes resident, which the runtime allocates first. It changes no content.
//
// The first access to a huge page takes 0.1 ms, or 10 to 20 ms in a guest whose host has to supply the memory.
// A goroutine cannot be preempted meanwhile, so a collection that starts then stops all the others too.
func (h *Heap) Populate(heapBytes int64) {
	for ; h.populatedBytes < min(heapBytes, int64(len(h.addresses))*stepBytes); h.populatedBytes += hugePageBytes {
		address := h.addresses[h.populatedBytes/stepBytes] + uintptr(h.populatedBytes%stepBytes)
		// Kernels before 5.14 lack this advice.
		if _, _, errno := unix.Syscall(unix.SYS_MADVISE, address, hugePageBytes, unix.MADV_POPULATE_WRITE); errno != 0 {
			return
		}
	}
}
