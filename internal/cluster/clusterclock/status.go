package clusterclock

import (
	"fmt"
	"math"
	"time"
)

// Status describes a node's time to operators. All fields are 0 until Clock.IsKnown.
type Status struct {
	// Offset is the system time minus the last confirmed time of the cluster, or 0 if there is none.
	Offset time.Duration
	// Uncertainty is the width of the interval of Clock.GetTimeBounds, or math.MaxInt64 if that has no upper bound.
	Uncertainty time.Duration
	// PendingStep is the median minus the last confirmed time, if that step needs AcceptStep.
	PendingStep time.Duration
}

// GetStatus returns the present Status.
func (c *Clock) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildStatus(c.MonotonicTime())
}

func (c *Clock) buildStatus(now time.Duration) (status Status) {
	bounds := c.bounds.Load()
	if bounds == nil {
		return status
	}
	if c.estimate.hasOrigin {
		status.Offset = c.estimate.getDistance(c.measureSystemOrigin())
	}
	if status.Uncertainty = math.MaxInt64; bounds.high != unbounded.high {
		status.Uncertainty = time.Duration(bounds.high - bounds.low)
	}
	status.PendingStep = c.estimate.getPendingStep(now)
	return status
}

// AcceptStep moves the cluster's time to the median, from where it spreads to all nodes. It fails unless
// Status.PendingStep is within MaxSlewDistance of expectedStep, so that it accepts only the step that the caller has seen.
func (c *Clock) AcceptStep(expectedStep time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.MonotonicTime()
	switch step := c.estimate.getPendingStep(now); {
	case step == 0 && c.estimate.getBounds().isNarrow():
		return fmt.Errorf("no step is pending: the time of node %d agrees with the clocks", c.options.NodeID)
	case step == 0:
		return fmt.Errorf("node %d knows of no step of over %v on which a majority of the clocks agrees", c.options.NodeID, MaxSlewDistance)
	case expectedStep < step-MaxSlewDistance || expectedStep > step+MaxSlewDistance:
		return fmt.Errorf("the step is %v, but the pending step is %v", expectedStep, step.Round(time.Second))
	}
	c.options.Logger.Warn("an operator accepted a step of the cluster's time", "step", expectedStep)
	c.estimate.acceptStep(now)
	c.publishBounds(now)
	c.pollServers(now)
	return nil
}

func (c *Clock) logStatusChange(now time.Duration) {
	status, previous, logger := c.buildStatus(now), c.loggedStatus, c.options.Logger
	c.loggedStatus = status
	if isWrong, wasWrong := status.Offset.Abs() > MaxOffset, previous.Offset.Abs() > MaxOffset; isWrong && !wasWrong {
		logger.Warn("the system clock differs from the cluster's time", "offset", status.Offset)
	} else if wasWrong && !isWrong {
		logger.Info("the system clock agrees with the cluster's time again", "offset", status.Offset)
	}
	if status.Uncertainty > 0 && previous.Uncertainty == 0 {
		logger.Warn("the cluster's time is uncertain", "uncertainty", status.Uncertainty, "pending_step", status.PendingStep)
	} else if status.Uncertainty == 0 && previous.Uncertainty > 0 {
		logger.Info("the cluster's time is exact again")
	}
}
