// Package cpucache asks the CPU to load memory into its cache without waiting for it. An ordinary load
// cannot replace that: it blocks the instructions behind it once the CPU's reorder buffer is full.
package cpucache

import (
	"reflect"
	"unsafe"
)

// Prefetch starts to load the object at pointer, which must not be nil.
func Prefetch[T any](pointer *T) { prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer)) }

// PrefetchSlice starts to load the elements of list.
func PrefetchSlice[T any](list []T) {
	var element T
	prefetchRange(unsafe.Pointer(unsafe.SliceData(list)), uintptr(len(list))*unsafe.Sizeof(element))
}

// PrefetchLine starts to load the cache line at pointer.
func PrefetchLine[T any](pointer *T) { prefetchLine(unsafe.Pointer(pointer)) }

// PrefetchCapacity starts to load the first elementCount elements of the capacity of list.
func PrefetchCapacity[T any](list []T, elementCount int) {
	var element T
	prefetchRange(unsafe.Pointer(unsafe.SliceData(list)), uintptr(min(elementCount, cap(list)))*unsafe.Sizeof(element))
}

// PrefetchReferent starts to load the start of the object that value points to, if it is a pointer.
func PrefetchReferent(value any) {
	const sizeBytes = 192
	if pointer := reflect.ValueOf(value); pointer.Kind() == reflect.Pointer {
		prefetchRange(pointer.UnsafePointer(), sizeBytes)
	}
}
