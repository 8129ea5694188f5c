// Package freelist keeps objects for reuse, and gradually releases those that a burst has left behind. The
// garbage collector would otherwise mark them, and the lists that they own, in every cycle.
package freelist

import "slices"

// trimDivisor is the inverse of the share of the unused objects that Trim releases.
const trimDivisor = 64

// List is a stack of free objects. The zero value is empty. It is not safe for concurrent use.
type List[T any] struct {
	objects []*T
	// unusedCount is the least length of objects since the previous Trim.
	unusedCount int
}

// Push adds object.
func (l *List[T]) Push(object *T) { l.objects = append(l.objects, object) }

// Pop removes the latest object. It returns nil if the list is empty.
func (l *List[T]) Pop() *T {
	last := len(l.objects) - 1
	if last < 0 {
		return nil
	}
	object := l.objects[last]
	l.objects[last], l.objects, l.unusedCount = nil, l.objects[:last], min(l.unusedCount, last)
	return object
}

// Peek returns the object that Pop will return after depth others, or nil.
func (l *List[T]) Peek(depth int) *T {
	if depth >= len(l.objects) {
		return nil
	}
	return l.objects[len(l.objects)-1-depth]
}

// Trim releases a share of the objects that were not used since the previous call.
func (l *List[T]) Trim() {
	l.objects = slices.Delete(l.objects, 0, l.unusedCount/trimDivisor)
	l.unusedCount = len(l.objects)
}
