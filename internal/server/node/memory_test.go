package node

import (
	"testing"
)

func TestGCPercentFollowsTheLiveHeap(t *testing.T) {
	budget := newMemoryBudget(DefaultMemoryLimitBytes)
	for liveBytes, expected := range map[int64]int64{0: 400, 1792 << 20: 100, 2560 << 20: 40, 5 << 30: 20} {
		if percent := budget.getGCPercent(liveBytes); percent != expected {
			t.Errorf("%d%% for a live heap of %d bytes, expected %d%%", percent, liveBytes, expected)
		}
	}
}

func TestOnlyLargeMachinesDoubleTheDefaultMemoryLimit(t *testing.T) {
	for _, test := range []struct {
		processorCount        int
		memoryBytes, expected uint64
	}{{4, 128 << 30, 4 << 30}, {32, 16 << 30, 4 << 30}, {32, 0, 4 << 30}, {8, 64 << 30, 8 << 30}} {
		if limitBytes := computeDefaultMemoryLimit(test.processorCount, test.memoryBytes); limitBytes != test.expected {
			t.Errorf("limit of %d bytes for %+v", limitBytes, test)
		}
	}
}

func TestDefaultMemoryLimitFitsInASmallCgroup(t *testing.T) {
	for memoryBytes, expected := range map[uint64]uint64{8 << 30: 4 << 30, 2 << 30: 1 << 30, 200 << 20: MinMemoryLimitBytes} {
		if limitBytes := computeDefaultMemoryLimit(32, memoryBytes); limitBytes != expected {
			t.Errorf("limit of %d bytes in %d, expected %d", limitBytes, memoryBytes, expected)
		}
	}
}
