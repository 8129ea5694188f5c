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

func TestHeapGrowsToTheCeilingOnlyWithTheLiveHeap(t *testing.T) {
	budget := newMemoryBudget(4 << 30).withCeiling(16 << 30)
	for liveBytes, expected := range map[int64]int64{1792 << 20: 100, 4 << 30: grownGCPercent, 10 << 30: 40, 14 << 30: minGCPercent} {
		if percent := budget.getGCPercent(liveBytes); percent != expected {
			t.Errorf("%d%% for a live heap of %d bytes, expected %d%%", percent, liveBytes, expected)
		}
	}
	if leasedBytes := budget.residentBytes + budget.leasedReserveBytes; leasedBytes != 16<<30*55/100 {
		t.Errorf("online players may take %d bytes, expected 55%% of the ceiling", leasedBytes)
	}
}

func TestRuntimeLimitIsAboveTheHeapGoalAndNearTheMemoryLimit(t *testing.T) {
	for _, limitBytes := range []int64{256 << 20, DefaultMemoryLimitBytes} {
		budget := newMemoryBudget(limitBytes)
		if runtimeBytes := budget.getRuntimeLimit(limitBytes / 2); runtimeBytes <= budget.heapGoalBytes || runtimeBytes+programBytes > limitBytes*9/8 {
			t.Errorf("runtime limit of %d bytes for %+v", runtimeBytes, budget)
		}
		if runtimeBytes := budget.getRuntimeLimit(2 * limitBytes); runtimeBytes <= 2*limitBytes*(100+minGCPercent)/100 {
			t.Errorf("runtime limit of %d bytes for a live heap of %d, expected it above the heap goal", runtimeBytes, 2*limitBytes)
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
