package clusterclock

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// runWithoutNode runs check without the node index, which must then have the true time again.
func (c *testCluster) runWithoutNode(index int, check func()) {
	c.t.Helper()
	clock := c.clocks[index]
	c.clocks[index] = nil
	check()
	c.clocks[index] = clock
	c.checkBounds(0, 0)
}

// In a pause of a virtual machine, the system clock stands still too.
func TestSuspendedServerSetsNobodyBackAfterAllOthersHaveRestarted(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for _, missedSystemTime := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprint(nodeCount, missedSystemTime), func(t *testing.T) {
				for seed := range uint64(20) {
					c := newTestCluster(t, seed, nodeCount)
					suspendedTime := c.startNode(0)
					c.startNodes(1, nodeCount)
					c.RunFor(c.DrawDuration(3*time.Second, 4*time.Second))
					c.Partition(c.nodes[0].ID())
					c.nodes[0].Pause()
					resumeTime := c.Now() + 20*time.Second
					for index := 1; index < nodeCount; index++ {
						c.RunFor(c.DrawDuration(2*time.Second, 3*time.Second))
						c.startNode(index)
					}
					c.RunFor(resumeTime - c.Now())
					*suspendedTime = 20 * time.Second
					c.nodes[0].JumpClock(-missedSystemTime)
					c.Heal()
					c.nodes[0].Resume()
					c.runWithoutNode(0, func() { c.runChecked(3*SampleLifetime, 0, testError) })
				}
			})
		}
	}
}

// A faulty clock source moves the system clock too.
func TestJumpOfOneMonotonicClockMovesNoOtherNode(t *testing.T) {
	for _, faultyIndex := range []int{0, 3} {
		for _, jump := range []time.Duration{2 * time.Second, time.Hour} {
			for _, systemJump := range []time.Duration{0, jump} {
				t.Run(fmt.Sprint(faultyIndex, jump, systemJump), func(t *testing.T) {
					for seed := range uint64(20) {
						c, suspendedTimes := newTestCluster(t, seed, 4), make([]*time.Duration, 4)
						for index := range suspendedTimes {
							suspendedTimes[index] = c.startNode(index)
							c.RunFor(c.DrawDuration(0, pollInterval))
						}
						c.RunFor(SampleLifetime)
						*suspendedTimes[faultyIndex] = -jump
						c.nodes[faultyIndex].JumpClock(systemJump)
						c.runWithoutNode(faultyIndex, func() { c.runChecked(3*SampleLifetime, 0, maxUncertainty) })
					}
				})
			}
		}
	}
}

func TestJumpOfOneMonotonicClockMovesNoDisputedTime(t *testing.T) {
	for _, faultyIndex := range []int{0, 3} {
		for seed := range uint64(20) {
			c, suspendedTimes := newTestCluster(t, seed, 4), make([]*time.Duration, 4)
			for index := range suspendedTimes {
				suspendedTimes[index] = c.startNode(index)
			}
			c.RunFor(3 * time.Second)
			c.jumpClocks(4, time.Hour)
			c.RunFor(c.DrawDuration(SampleLifetime, 2*SampleLifetime))
			*suspendedTimes[faultyIndex], c.clocks[faultyIndex] = -time.Minute, nil
			c.runBounded(3*SampleLifetime, testError)
		}
	}
}

func TestNodeWhoseClocksBothStoodStillStopsTrustingThemAtItsNextPoll(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 4)
		c.startNodes(0, 3)
		suspendedTime := c.startNode(3)
		c.RunFor(c.DrawDuration(3*time.Second, 4*time.Second))
		c.nodes[3].Pause()
		c.RunFor(time.Minute)
		*suspendedTime = time.Minute
		c.nodes[3].JumpClock(-time.Minute)
		c.nodes[3].Resume()
		c.RunFor(pollInterval + testError)
		c.runBounded(2*SampleLifetime, testError)
		c.checkBounds(0, 0)
	}
}

// reportingRuntime is a suspendedRuntime that knows of its suspends, as Linux does.
type reportingRuntime struct{ suspendedRuntime }

func (r reportingRuntime) GetSuspendedTime() time.Duration { return *r.suspendedTime }

func TestReportedSuspendLeavesNoStaleReading(t *testing.T) {
	for _, suspendedCount := range []int{1, 3} {
		c, suspendedTimes := newTestCluster(t, 1, 3), make([]*time.Duration, 3)
		c.reportsSuspends = true
		for index := range suspendedTimes {
			suspendedTimes[index] = c.startNode(index)
		}
		c.RunFor(3 * time.Second)
		for _, node := range c.nodes[:suspendedCount] {
			node.Pause()
		}
		c.RunFor(time.Minute)
		for index, node := range c.nodes[:suspendedCount] {
			*suspendedTimes[index] = time.Minute
			node.Resume()
		}
		// A step of the system clock is no suspend.
		for _, step := range []time.Duration{0, time.Hour} {
			c.nodes[0].JumpClock(step)
			for endTime := c.Now() + 2*SampleLifetime; c.Now() < endTime; c.RunFor(10 * time.Millisecond) {
				c.checkBounds(0, 0)
			}
		}
	}
}

func TestKnownIssueNodeUsesItsJumpedMonotonicClockUntilItsNextPoll(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startNodes(0, 2)
	suspendedTime := c.startNode(2)
	c.RunFor(3 * time.Second)
	*suspendedTime = -time.Hour
	var err error
	if offset, _ := c.getOffsets(c.clocks[2]); offset > MaxError {
		err = fmt.Errorf("the node's time is %v ahead", offset)
	}
	knownissue.ExpectFailure(t, err)
}
