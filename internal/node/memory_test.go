package node

import (
	"testing"
)

func TestCollectorSettingsFollowTheLiveHeap(t *testing.T) {
	budget := newMemoryBudget(DefaultMemoryLimitBytes)
	for liveBytes, expected := range map[int64]collectorSettings{
		0:          {gcPercent: 400, memoryLimitBytes: 3968 << 20},
		2304 << 20: {gcPercent: 50, memoryLimitBytes: 3968 << 20},
		5 << 30:    {gcPercent: 20, memoryLimitBytes: 7 << 30},
	} {
		if settings := budget.getCollectorSettings(liveBytes); settings != expected {
			t.Errorf("settings %+v for a live heap of %d bytes, expected %+v", settings, liveBytes, expected)
		}
	}
}
