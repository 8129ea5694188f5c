package economy

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/slab"
)

func TestAccountMapFindsWhatRemainsAfterGrowthAndRemovals(t *testing.T) {
	const accountCount = 20000
	var m accountMap
	m.initialize()
	for id := uint64(1); id <= accountCount; id++ {
		address := m.states.Allocate(1).Address
		*m.getState(address) = accountState{id: id, address: address}
		if m.add(m.getState(address)); id%3 == 0 {
			m.remove(id / 3)
		}
	}
	for id := uint64(1); id <= accountCount+1; id++ {
		found, isExpected := m.get(id), id > accountCount/3 && id <= accountCount
		if (found != nil && found.id == id) != isExpected || m.mayContain(id) != isExpected {
			t.Fatalf("account %d: get returned %v and mayContain %t, expected it to be resident: %t", id, found, m.mayContain(id), isExpected)
		}
	}
	for index := range m.partitions {
		if count := m.partitions[index].count; count > 2*m.count/len(m.partitions) {
			t.Fatalf("partition %d has %d of %d accounts, expected at most twice the mean", index, count, m.count)
		}
	}
}

// BenchmarkAccountMapGrowth reports the longest add, for which the apply queue pauses.
func BenchmarkAccountMapGrowth(b *testing.B) {
	const accountCount = 1_200_000
	var longest time.Duration
	added := &accountState{address: slab.NewAllocator[accountState](1).Allocate(1).Address}
	for b.Loop() {
		var m accountMap
		m.initialize()
		for added.id = 1; added.id <= accountCount; added.id++ {
			startTime := time.Now()
			m.add(added)
			longest = max(longest, time.Since(startTime))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-ms")
}
