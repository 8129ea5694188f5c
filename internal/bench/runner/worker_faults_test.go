package runner

import (
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func TestPlanDividesManyRestartingInstancesAmongWorkers(t *testing.T) {
	const workerCount = 4
	w := loadWorkload(t, "many-instances-restart")
	w.Scale(0.25)
	w.ScaleStoredAccounts(0)
	world := workload.NewWorld(w)
	hostCounts := make([]int, len(world.Locations))
	for workerIndex := range workerCount {
		var victimCount, instanceCount int
		for _, process := range planProcesses(world, workerIndex, workerCount, 4) {
			for _, location := range process.locations {
				hostCounts[location]++
			}
			if instanceCount += len(process.locations); process.faultIndex == 0 {
				victimCount += len(process.locations)
			}
		}
		if victimCount < 600 || victimCount > 650 || instanceCount < 6000 || instanceCount > 6500 {
			t.Errorf("worker %d has %d instances, of which %d restart, expected about 6,250 and 625", workerIndex, instanceCount, victimCount)
		}
	}
	if slices.Min(hostCounts) != 1 || slices.Max(hostCounts) != 1 {
		t.Errorf("locations have %d to %d hosts, expected 1", slices.Min(hostCounts), slices.Max(hostCounts))
	}
}
