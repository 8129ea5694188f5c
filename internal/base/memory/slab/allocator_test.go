package slab

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestArraysNeverOverlapAndEmptySlabsAreDropped(t *testing.T) {
	type allocation struct {
		array Array
		value uint64
	}
	allocator, random := NewAllocator[uint64](4), rand.New(rand.NewPCG(1, 2))
	var live []allocation
	freeRandomArray := func() {
		index := random.IntN(len(live))
		freed := live[index]
		if slices.ContainsFunc(allocator.Get(freed.array), func(element uint64) bool { return element != freed.value }) {
			t.Fatalf("the array of allocation %d was overwritten", freed.value)
		}
		allocator.Free(freed.array)
		live[index], live = live[len(live)-1], live[:len(live)-1]
	}
	for step := range uint64(40_000) {
		if len(live) > 0 && random.IntN(10) < []int{3, 7}[step/10_000%2] {
			freeRandomArray()
			continue
		}
		minCapacity := 1 + random.IntN(1<<random.IntN(13))
		allocated := allocator.Allocate(minCapacity)
		array := allocator.Get(allocated)
		if len(array) != 0 || cap(array) < minCapacity || cap(array) > minCapacity+minCapacity/8+3 {
			t.Fatalf("length %d and capacity %d for a minCapacity of %d", len(array), cap(array), minCapacity)
		}
		for range cap(array) {
			array = append(array, step)
		}
		allocated.Length = allocated.Capacity
		live = append(live, allocation{allocated, step})
	}
	for len(live) > 0 {
		freeRandomArray()
	}
	slabCount := len(allocator.slabs) - 1 - len(allocator.freeIDs)
	for _, emptied := range allocator.classes {
		slabCount -= min(len(emptied.partial), 1)
	}
	if slabCount != 0 {
		t.Fatalf("%d slabs remain beside one for each class, expected 0", slabCount)
	}
}

func TestAllocationsDuringAnEvictionDoNotPinItsSlabs(t *testing.T) {
	const arrayCount, arrayBytes, freesPerAllocation = 20_000, 2048, 5
	allocator := NewAllocator[byte](16)
	evicted := make([]Array, arrayCount)
	for index := range evicted {
		evicted[index] = allocator.Allocate(arrayBytes)
	}
	for index, array := range evicted {
		if allocator.Free(array); index%freesPerAllocation == 0 {
			allocator.Allocate(arrayBytes)
		}
	}
	slabBytes, liveBytes := 0, arrayCount/freesPerAllocation*arrayBytes
	for _, elements := range allocator.elements {
		slabBytes += len(elements)
	}
	if slabBytes > liveBytes*5/4 {
		t.Errorf("%d bytes of slabs for %d bytes of arrays, expected at most a quarter more", slabBytes, liveBytes)
	}
}
