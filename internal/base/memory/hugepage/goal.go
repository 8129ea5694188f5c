package hugepage

import (
	"runtime"
	"runtime/metrics"
)

// PopulateGoal runs a garbage collection, and makes the heap resident up to the size that starts the next.
func (h *Heap) PopulateGoal() {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	h.Populate(int64(samples[0].Value.Uint64()))
}
