package localcluster

import (
	"context"
	"errors"
	"time"
)

// cpuPollInterval is the resolution of Throttle.CPUQuota.
const cpuPollInterval = time.Millisecond

// Throttle stops a process for the rest of each Period once it has run for RunTime, or has used CPUQuota.
type Throttle struct {
	Period, RunTime time.Duration
	// CPUQuota, unless it is 0, acts like the quota of a Linux control group, but needs no privilege: the CPU time that one
	// period uses beyond it is taken from the next. It needs Linux.
	CPUQuota time.Duration
}

// GetCPUTime returns the CPU time that the node's process has used. It needs Linux.
func (n *Node) GetCPUTime() (time.Duration, error) { return getCPUTime(n.PID()) }

// StartThrottle applies throttle to the node with SIGSTOP and SIGCONT. stop leaves the node running, and returns the first error.
func (n *Node) StartThrottle(ctx context.Context, throttle Throttle) (stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan error, 1)
	go func() { result <- errors.Join(n.runThrottle(ctx, throttle), n.Resume()) }()
	return func() error {
		cancel()
		return <-result
	}
}

func (n *Node) runThrottle(ctx context.Context, throttle Throttle) (err error) {
	var debt time.Duration
	for ctx.Err() == nil {
		startTime := time.Now()
		if throttle.CPUQuota == 0 {
			time.Sleep(throttle.RunTime)
		} else if debt, err = n.waitForCPUUse(throttle.CPUQuota-debt, startTime.Add(throttle.RunTime)); err != nil {
			return err
		}
		if remainingTime := throttle.Period - time.Since(startTime); remainingTime > 0 {
			if err := n.Pause(); err != nil {
				return err
			}
			time.Sleep(remainingTime)
			if err := n.Resume(); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForCPUUse returns at deadline, or once the process has used budget. excess is the CPU time that it has used beyond that.
func (n *Node) waitForCPUUse(budget time.Duration, deadline time.Time) (excess time.Duration, err error) {
	startCPUTime, err := n.GetCPUTime()
	for cpuTime := startCPUTime; err == nil && time.Now().Before(deadline); cpuTime, err = n.GetCPUTime() {
		if cpuTime-startCPUTime >= budget {
			return cpuTime - startCPUTime - budget, nil
		}
		time.Sleep(cpuPollInterval)
	}
	return 0, err
}
