//go:build !linux

package hugepage

// Enable has no effect outside Linux.
func Enable(int64) *Heap { return new(Heap) }

// Populate has no effect outside Linux.
func (*Heap) Populate(int64) {}

// Heap is empty outside Linux.
type Heap struct{}
