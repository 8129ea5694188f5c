package runner

import (
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/bot"
)

const (
	// healthyDuration is the time before a fault that gives the healthy p99.
	healthyDuration = 5 * time.Second
	// reactionTime is the start of a fault that DegradationReport.DegradedP99Ms omits.
	reactionTime = 2 * time.Second
	// A fault is mitigated from the first multiple of mitigationStep after which the actions of mitigationStepCount steps have a p99
	// of at most mitigationFactor times the healthy one.
	mitigationStep      = 100 * time.Millisecond
	mitigationStepCount = 10
	mitigationFactor    = 2
)

// DegradationReport describes the actions before and during a fault that leaves its nodes running.
type DegradationReport struct {
	HealthyP99Ms  float64 `json:"healthy_p99_ms"`
	DegradedP99Ms float64 `json:"degraded_p99_ms"`
	// MitigationSeconds is nil if the fault was not mitigated before it ended.
	MitigationSeconds *float64 `json:"mitigation_seconds"`
}

// degradationMeter collects the samples of one such fault. Times are in Unix nanoseconds.
type degradationMeter struct {
	beginTime, returnTime int64
	healthy               tally
	// steps holds the actions by the mitigationStep of the fault in which they were due.
	steps []tally
}

func (m *degradationMeter) addSample(sample *bot.Sample) {
	switch elapsed := time.Duration(sample.IntendedTime - m.beginTime); {
	case !sample.Kind.IsAction() || elapsed < -healthyDuration || sample.IntendedTime >= m.returnTime:
	case elapsed >= 0:
		m.steps = extend(m.steps, int(elapsed/mitigationStep)+1)
		m.steps[elapsed/mitigationStep].add(sample, true)
	// An action that was due just before the fault may wait for it.
	case elapsed < -mitigationStep:
		m.healthy.add(sample, true)
	}
}

func findP99(tallies []tally) float64 {
	var total histogram
	for index := range tallies {
		total.merge(&tallies[index].Latency)
	}
	return total.findQuantile(0.99)
}

func (m *degradationMeter) buildReport() *DegradationReport {
	report := &DegradationReport{
		HealthyP99Ms: m.healthy.Latency.findQuantile(0.99), DegradedP99Ms: findP99(m.steps[min(int(reactionTime/mitigationStep), len(m.steps)):]),
	}
	for step := 0; step+mitigationStepCount <= len(m.steps); step++ {
		if findP99(m.steps[step:step+mitigationStepCount]) <= mitigationFactor*report.HealthyP99Ms {
			report.MitigationSeconds = new((time.Duration(step) * mitigationStep).Seconds())
			break
		}
	}
	return report
}

func (r *DegradationReport) formatDegradation() string {
	mitigation := "never"
	if r.MitigationSeconds != nil {
		mitigation = fmt.Sprintf("after %.1f s", *r.MitigationSeconds)
	}
	return fmt.Sprintf("p99 %s before the fault, and %s from %v into it; within %d times the first %s",
		formatMilliseconds(r.HealthyP99Ms), formatMilliseconds(r.DegradedP99Ms), reactionTime, mitigationFactor, mitigation)
}
