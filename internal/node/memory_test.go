package node

import (
	"testing"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	budget := newMemoryBudget(DefaultMemoryLimitBytes)
	for liveBytes, expected := range map[int64]int64{0: 400, 1664 << 20: 100, 2560 << 20: 30, 5 << 30: 20} {
		if percent := budget.getGCPercent(liveBytes); percent != expected {
			t.Errorf("%d%% for a live heap of %d bytes, expected %d%%", percent, liveBytes, expected)
		}
	}
}
