package pacing

import (
	"math"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// measureCores returns the mean number of cores that taskCount endless tasks use under a budget of a quarter core.
func measureCores(taskCount, urgency int, isDiskSlow bool) float64 {
	const runDuration, stepDuration = 20 * time.Second, time.Millisecond
	simulation := environment.New(1)
	process := simulation.AddNode(1).Start()
	budget, workers := NewBudget(process, 0.25), process.NewQueue("workers")
	budget.IsDiskSlow = func() bool { return isDiskSlow }
	var busyDuration time.Duration
	var runStep func()
	runStep = func() {
		startTime := budget.BeginStep()
		workers.PostAfter(stepDuration, func() {
			busyDuration += process.MonotonicTime() - startTime
			budget.ScheduleStep(startTime, urgency, runStep)
		})
	}
	for range taskCount {
		runStep()
	}
	simulation.RunFor(runDuration)
	return float64(busyDuration) / float64(runDuration)
}

func TestTasksShareTheBudget(t *testing.T) {
	for _, test := range []struct {
		taskCount, urgency int
		isDiskSlow         bool
		expectedCores      float64
	}{{1, 0, false, 0.25}, {12, 0, false, 0.25}, {12, 2, false, 1}, {3, 64, false, 3}, {12, 0, true, 0.0625}, {12, 1, true, 0.5}} {
		if cores := measureCores(test.taskCount, test.urgency, test.isDiskSlow); math.Abs(cores/test.expectedCores-1) > 0.05 {
			t.Errorf("%+v: the tasks use %.2f cores", test, cores)
		}
	}
}
