package gateway

import "github.com/dovetailforge/meridian/internal/base/memory/cpucache"

// slab is a list whose indexes stay valid until they are freed.
type slab[T any] struct {
	elements []slabElement[T]
	// nextIndex starts the list of free elements, which ends at len(elements).
	nextIndex, usedCount uint32
}

type slabElement[T any] struct {
	value     T
	nextIndex uint32
}

func (s *slab[T]) addElement(value T) uint32 {
	index := s.nextIndex
	if int(index) == len(s.elements) {
		s.elements = append(s.elements, slabElement[T]{nextIndex: index + 1})
	}
	s.elements[index].value, s.nextIndex = value, s.elements[index].nextIndex
	s.usedCount++
	return index
}

func (s *slab[T]) prefetchNextElement() {
	if storage := s.elements[:cap(s.elements)]; int(s.nextIndex) < len(storage) {
		cpucache.Prefetch(&storage[s.nextIndex])
	}
}

func (s *slab[T]) freeIndex(index uint32) {
	s.elements[index].nextIndex, s.nextIndex = s.nextIndex, index
	// Starting over keeps the elements of the next batch adjacent.
	if s.usedCount--; s.usedCount == 0 {
		s.elements, s.nextIndex = s.elements[:0], 0
	}
}

func (s *slab[T]) isEmpty() bool { return s.usedCount == 0 }
