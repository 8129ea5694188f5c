package node

import (
	"testing"
)

func TestHeapLimitYieldsToTheLiveHeap(t *testing.T) {
	budget := newMemoryBudget(DefaultMemoryLimitBytes)
	for liveBytes, expected := range map[int64]int64{0: 3584 << 20, 2 << 30: 3584 << 20, 3 << 30: 4 << 30} {
		if limit := budget.getHeapLimit(liveBytes); limit != expected {
			t.Errorf("limit %d for a live heap of %d bytes, expected %d", limit, liveBytes, expected)
		}
	}
}
