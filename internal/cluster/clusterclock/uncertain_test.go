package clusterclock

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const testError = 20 * time.Millisecond

// getOffsets returns the bounds of clock minus the true time.
func (c *testCluster) getOffsets(clock *Clock) (low, high time.Duration) {
	earliestTime, latestTime := clock.GetTimeBounds()
	return time.Duration(earliestTime - c.WallTime()), time.Duration(latestTime - c.WallTime())
}

// runBounded runs for duration, and checks that the bounds of every node contain the true time within maxError.
func (c *testCluster) runBounded(duration, maxError time.Duration) {
	c.t.Helper()
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(10 * time.Millisecond) {
		for index, clock := range c.clocks {
			if clock == nil {
				continue
			}
			if low, high := c.getOffsets(clock); low > maxError || high < -maxError {
				c.t.Fatalf("at %v node %d has bounds of %v to %v from the true time, expected them to contain it", c.Now(), index+1, low, high)
			}
		}
	}
}

// checkBounds checks that the bounds of every node are expectedLow and expectedHigh from the true time.
func (c *testCluster) checkBounds(expectedLow, expectedHigh time.Duration) {
	c.t.Helper()
	for index, clock := range c.clocks {
		if clock == nil {
			continue
		}
		low, high := c.getOffsets(clock)
		if (low-expectedLow).Abs() > testError || (high-expectedHigh).Abs() > testError || (low == high) != (expectedLow == expectedHigh) {
			c.t.Fatalf("at %v node %d has bounds of %v to %v from the true time, expected %v to %v", c.Now(), index+1, low, high, expectedLow, expectedHigh)
		}
	}
}

func (c *testCluster) jumpClocks(nodeCount int, offset time.Duration) {
	for _, node := range c.nodes[:nodeCount] {
		node.JumpClock(offset)
	}
}

func runOnSizesAndOffsets(t *testing.T, test func(c *testCluster, nodeCount int, offset time.Duration)) {
	for _, nodeCount := range []int{3, 5, 50} {
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(nodeCount, offset), func(t *testing.T) { test(newTestCluster(t, 1, nodeCount), nodeCount, offset) })
		}
	}
}

// A bare majority starts with one wrong clock. Whether that is ahead or behind, the nodes see the same.
func TestMajorityWithDifferingClocksHasAnIntervalWithTheTrueTime(t *testing.T) {
	runOnSizesAndOffsets(t, func(c *testCluster, nodeCount int, offset time.Duration) {
		c.jumpClocks(2-nodeCount%2, offset)
		c.startNodes(0, nodeCount/2+1)
		c.runBounded(StartDelay+time.Second, testError)
		c.checkBounds(min(0, offset), max(0, offset))
		c.runBounded(time.Minute, testError)
		if err := c.clocks[0].AcceptStep(offset); err == nil {
			c.t.Fatal("AcceptStep succeeded although no majority of the clocks agrees")
		}
		c.startNodes(nodeCount/2+1, nodeCount)
		c.runBounded(3*time.Second, testError)
		c.checkBounds(0, 0)
	})
}

func TestHealthyClusterIsNeverUncertain(t *testing.T) {
	for seed := range uint64(50) {
		nodeCount := 3 + int(seed%5)
		c := newTestCluster(t, seed, nodeCount)
		c.SetConditions(environment.Conditions{MaxDelay: 50 * time.Millisecond, LossProbability: 0.1, LongDelayProbability: 0.05, MaxLongDelay: 2 * time.Second})
		for _, node := range c.nodes {
			node.JumpClock(c.DrawDuration(-100*time.Millisecond, 100*time.Millisecond))
		}
		c.startNodes(0, nodeCount)
		for step := range 2000 {
			if step%200 == 199 {
				c.startNode(c.Random().IntN(nodeCount))
			}
			c.RunFor(10 * time.Millisecond)
			for index, clock := range c.clocks {
				if status := clock.GetStatus(); status.Uncertainty != 0 {
					t.Fatalf("seed %d: at %v node %d has %+v, expected no uncertainty", seed, c.Now(), index+1, status)
				}
			}
		}
	}
}

func TestStepOfMostClocksEndsWithTheirCorrection(t *testing.T) {
	runOnSizesAndOffsets(t, func(c *testCluster, nodeCount int, offset time.Duration) {
		c.startNodes(0, nodeCount)
		c.RunFor(time.Second)
		c.jumpClocks(nodeCount/2+1, offset)
		c.runBounded(SampleLifetime, testError)
		c.checkBounds(min(0, offset), max(0, offset))
		// A node that restarts inherits the dispute.
		for index := range min(nodeCount, 5) {
			c.startNode(index)
			c.runBounded(2*SampleLifetime, testError)
			c.checkBounds(min(0, offset), max(0, offset))
		}
		c.jumpClocks(nodeCount/2+1, -offset)
		c.runBounded(SampleLifetime, testError)
		c.checkBounds(0, 0)
	})
}

func TestAcceptedStepReachesAllNodes(t *testing.T) {
	runOnSizesAndOffsets(t, func(c *testCluster, nodeCount int, offset time.Duration) {
		c.jumpClocks(nodeCount, -offset)
		c.startNodes(0, nodeCount)
		c.RunFor(time.Second)
		last := c.clocks[nodeCount-1]
		if err := last.AcceptStep(offset); err == nil {
			c.t.Fatal("AcceptStep succeeded without a pending step")
		}
		c.jumpClocks(nodeCount, offset)
		c.RunFor(SampleLifetime)
		// The first server misses the acceptance, and must not undo it.
		c.Partition(c.nodes[0].ID())
		c.runBounded(2*SampleLifetime, testError)
		if status := last.GetStatus(); (status.PendingStep - offset).Abs() > testError {
			c.t.Fatalf("status %+v, expected a pending step of %v", status, offset)
		}
		for _, wrongStep := range []time.Duration{0, -offset, 2 * offset, math.MaxInt64, math.MinInt64} {
			if err := last.AcceptStep(wrongStep); err == nil {
				c.t.Fatalf("AcceptStep(%v) succeeded with a pending step of %v", wrongStep, offset)
			}
		}
		if err := last.AcceptStep(offset); err != nil {
			c.t.Fatal(err)
		}
		c.runBounded(SampleLifetime, testError)
		c.Heal()
		c.runBounded(SampleLifetime, testError)
		c.checkBounds(0, 0)
	})
}

// With one clock that is wrong and one that is silent, the median no longer contradicts the old time.
func TestDisputeOutlastsTheLossOfAClock(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.jumpClocks(3, -time.Hour)
	c.startNodes(0, 3)
	c.RunFor(time.Second)
	c.jumpClocks(2, time.Hour)
	c.RunFor(SampleLifetime)
	c.stopNode(1)
	c.runBounded(time.Minute, testError)
	c.checkBounds(-time.Hour, 0)
}

func TestSmallStepIsSlewed(t *testing.T) {
	for _, offset := range []time.Duration{300 * time.Millisecond, 4 * time.Second, -4 * time.Second} {
		c := newTestCluster(t, 1, 5)
		c.startNodes(0, 5)
		c.RunFor(time.Second)
		c.jumpClocks(5, offset)
		for startTime := c.Now(); c.Now() < startTime+offset.Abs()*slewDivisor+SampleLifetime; c.RunFor(pollInterval) {
			for index, clock := range c.clocks {
				status, maxChange := clock.GetStatus(), (c.Now()-startTime+2*pollInterval)/slewDivisor
				if change := offset - status.Offset; change.Abs() > maxChange || status.PendingStep != 0 || offset.Abs() < maxUncertainty && status.Uncertainty != 0 {
					t.Fatalf("%v after a step of %v, node %d has %+v, expected a change of at most %v", c.Now()-startTime, offset, index+1, status, maxChange)
				}
			}
		}
		c.checkBounds(offset, offset)
	}
}

func TestAcceptsStepsFollowsEveryStep(t *testing.T) {
	for _, nodeCount := range []int{1, 3} {
		c := newTestCluster(t, 1, nodeCount)
		c.acceptsSteps = true
		c.startNodes(0, nodeCount)
		c.RunFor(time.Second)
		c.jumpClocks(nodeCount, year)
		c.RunFor(3 * pollInterval)
		c.checkBounds(year, year)
	}
}

func TestRestartOfAllServersAcceptsNoStepWhileAnotherNodeRuns(t *testing.T) {
	for _, nodeCount := range []int{4, 5} {
		for seed := range uint64(20) {
			c := newTestCluster(t, seed, nodeCount)
			c.startNodes(0, nodeCount)
			c.RunFor(3 * time.Second)
			c.jumpClocks(nodeCount, time.Hour)
			c.RunFor(c.DrawDuration(SampleLifetime, 2*SampleLifetime))
			c.startNodes(0, 3)
			c.runBounded(2*SampleLifetime, testError)
			c.checkBounds(0, time.Hour)
		}
	}
}
