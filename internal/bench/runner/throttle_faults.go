package runner

import (
	"context"
	"errors"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// throttledNodes runs a workload.ThrottleNodes or workload.LimitCPU fault.
type throttledNodes struct {
	fault workload.Fault
	nodes []*localcluster.Node
	// startCPUTimes are those of nodes at startTime. A quota is a fraction of the use from then to the fault.
	startCPUTimes []time.Duration
	startTime     time.Time
	stops         []func() error
}

func (t *throttledNodes) startMeasuringCPU() error {
	t.startTime = time.Now()
	for _, node := range t.nodes {
		cpuTime, err := node.GetCPUTime()
		if err != nil {
			return err
		}
		t.startCPUTimes = append(t.startCPUTimes, cpuTime)
	}
	return nil
}

func (t *throttledNodes) start(ctx context.Context) error {
	for index, node := range t.nodes {
		throttle := localcluster.Throttle{Period: t.fault.Period, RunTime: t.fault.Period - t.fault.PauseTime}
		if t.fault.Type == workload.LimitCPU {
			cpuTime, err := node.GetCPUTime()
			if err != nil {
				return err
			}
			coreCount := float64(cpuTime-t.startCPUTimes[index]) / float64(time.Since(t.startTime))
			throttle.RunTime, throttle.CPUQuota = t.fault.Period, max(1, time.Duration(t.fault.CPUFraction*coreCount*float64(t.fault.Period)))
		}
		t.stops = append(t.stops, node.StartThrottle(ctx, throttle))
	}
	return nil
}

func (t *throttledNodes) stop() (err error) {
	for _, stop := range t.stops {
		err = errors.Join(err, stop())
	}
	return err
}
