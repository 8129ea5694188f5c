package clusterclock

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const year = 365 * 24 * time.Hour

// testCluster is a simulated cluster whose first three nodes are the servers. Nodes are given by index.
type testCluster struct {
	*environment.Environment
	t               *testing.T
	nodes           []*environment.Node
	clocks          []*Clock
	membership      Membership
	frameCount      int
	acceptsSteps    bool
	reportsSuspends bool
}

type countingNetwork struct {
	platform.Network
	frameCount *int
}

func (n countingNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	*n.frameCount++
	return n.Network.Send(destination, service, parts...)
}

// suspendedRuntime is a Runtime whose monotonic clock has missed *suspendedTime.
type suspendedRuntime struct {
	platform.Runtime
	suspendedTime *time.Duration
}

func (r suspendedRuntime) MonotonicTime() time.Duration {
	return r.Runtime.MonotonicTime() - *r.suspendedTime
}

func newTestCluster(t *testing.T, seed uint64, nodeCount int) *testCluster {
	c := &testCluster{Environment: environment.New(seed), t: t, clocks: make([]*Clock, nodeCount)}
	for index := range nodeCount {
		c.nodes = append(c.nodes, c.AddNode(platform.NodeID(index+1)))
		c.membership.Nodes = append(c.membership.Nodes, platform.NodeID(index+1))
	}
	c.membership.Servers = c.membership.Nodes[:min(3, nodeCount)]
	c.membership.HasReplica = func(platform.NodeID) bool { return true }
	return c
}

// startNode starts or restarts a node, and returns the time that its monotonic clock has missed.
func (c *testCluster) startNode(index int) (suspendedTime *time.Duration) {
	c.stopNode(index)
	process, suspendedTime := c.nodes[index].Start(), new(time.Duration)
	var runtime platform.Runtime = suspendedRuntime{process, suspendedTime}
	if c.reportsSuspends {
		runtime = reportingRuntime{suspendedRuntime{process, suspendedTime}}
	}
	c.clocks[index] = New(Options{
		NodeID: c.nodes[index].ID(), Runtime: runtime,
		Network: countingNetwork{process, &c.frameCount}, Logger: slog.New(slog.DiscardHandler), AcceptsSteps: c.acceptsSteps,
	})
	c.clocks[index].SetMembership(c.membership)
	c.clocks[index].Start()
	return suspendedTime
}

func (c *testCluster) stopNode(index int) {
	c.nodes[index].Kill()
	c.clocks[index] = nil
}

func (c *testCluster) startNodes(firstIndex, endIndex int) {
	for index := firstIndex; index < endIndex; index++ {
		c.startNode(index)
	}
}

// runChecked runs for duration, and checks that every known time is within maxError of the true time plus expectedOffset.
func (c *testCluster) runChecked(duration, expectedOffset, maxError time.Duration) {
	c.t.Helper()
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(10 * time.Millisecond) {
		for index, clock := range c.clocks {
			if clock == nil || !clock.IsKnown() {
				continue
			}
			if offset := time.Duration(clock.WallTime() - c.WallTime()); (offset - expectedOffset).Abs() > maxError {
				c.t.Fatalf("at %v node %d is %v from the true time, expected %v within %v", c.Now(), index+1, offset, expectedOffset, maxError)
			}
		}
	}
}

func (c *testCluster) checkKnown(expected bool) {
	c.t.Helper()
	for index, clock := range c.clocks {
		if clock != nil && (clock.IsKnown() != expected || (clock.WallTime() != 0) != expected) {
			c.t.Fatalf("at %v node %d has IsKnown %v and time %d, expected IsKnown %v", c.Now(), index+1, clock.IsKnown(), clock.WallTime(), expected)
		}
	}
}

func TestLargestMinorityOfWrongClocksHasNoEffect(t *testing.T) {
	for _, nodeCount := range []int{1, 3, 4, 5, 1000} {
		for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second, year, -50 * year} {
			t.Run(fmt.Sprint(nodeCount, offset), func(t *testing.T) {
				c, wrongCount := newTestCluster(t, 1, nodeCount), (nodeCount-1)/2
				jumpClocks := func(offset time.Duration) {
					for _, node := range c.nodes[:wrongCount] {
						node.JumpClock(offset)
					}
				}
				// The wrong clocks include the servers', and start long before the others.
				jumpClocks(offset)
				c.startNodes(0, wrongCount)
				c.RunFor(32 * time.Second)
				c.checkKnown(false)
				c.startNodes(wrongCount, nodeCount)
				c.runChecked(4*time.Second, 0, 20*time.Millisecond)
				c.checkKnown(true)
				for index, clock := range c.clocks {
					if measured := clock.GetStatus().Offset; ((measured - offset).Abs() < MaxOffset) != (index < wrongCount) {
						t.Fatalf("node %d reports offset %v; the first %d nodes have %v", index+1, measured, wrongCount, offset)
					}
				}
				jumpClocks(-2 * offset)
				c.runChecked(3*time.Second, 0, 20*time.Millisecond)
				c.startNodes(0, nodeCount)
				c.runChecked(4*time.Second, 0, 20*time.Millisecond)
				c.checkKnown(true)
			})
		}
	}
}

func TestBoundHoldsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(200) {
		nodeCount := 3 + int(seed%7)
		c := newTestCluster(t, seed, nodeCount)
		random := c.Random()
		wrongIndexes := random.Perm(nodeCount)[:(nodeCount-1)/2]
		c.startNodes(0, nodeCount)
		c.SetConditions(environment.Conditions{
			MaxDelay: c.DrawDuration(0, 200*time.Millisecond), LossProbability: 0.2, DuplicateProbability: 0.2, LongDelayProbability: 0.1, MaxLongDelay: 3 * time.Second,
		})
		for range 40 {
			switch index := random.IntN(nodeCount); random.IntN(8) {
			case 0:
				c.stopNode(index)
			case 1:
				c.startNode(index)
			case 2:
				c.startNodes(0, nodeCount)
			case 3:
				c.Partition(c.nodes[index].ID())
			case 4:
				c.Heal()
			case 5:
				c.nodes[index].Pause()
				c.Schedule(c.DrawDuration(0, 3*time.Second), c.nodes[index].Resume)
			default:
				limit := []time.Duration{time.Second, time.Minute, year}[random.IntN(3)]
				c.nodes[wrongIndexes[index%len(wrongIndexes)]].JumpClock(c.DrawDuration(-limit, limit))
			}
			c.runBounded(c.DrawDuration(0, time.Second), MaxError)
		}
		c.Heal()
		c.startNodes(0, nodeCount)
		c.runBounded(10*time.Second, MaxError)
		c.runChecked(time.Second, 0, MaxError)
		c.checkKnown(true)
	}
}

func TestRestartedNodeLearnsTimeFromOnePeer(t *testing.T) {
	c := newTestCluster(t, 1, 9)
	c.startNodes(0, 9)
	c.RunFor(time.Second)
	for index := range 7 {
		c.stopNode(index)
	}
	c.nodes[7].JumpClock(year)
	c.nodes[8].JumpClock(year)
	c.runChecked(time.Minute, 0, 20*time.Millisecond)
	c.startNode(8)
	c.runChecked(5*time.Second, 0, 20*time.Millisecond)
	c.checkKnown(true)
}

func TestTimeFollowsMajorityWithoutFirstServer(t *testing.T) {
	c := newTestCluster(t, 1, 9)
	c.startNodes(0, 9)
	c.RunFor(time.Second)
	c.stopNode(0)
	c.RunFor(2 * SampleLifetime)
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		for _, node := range c.nodes {
			node.JumpClock(offset)
		}
		c.RunFor(SampleLifetime)
		if err := c.clocks[8].AcceptStep(offset); err != nil {
			t.Fatal(err)
		}
		c.RunFor(2 * pollInterval)
		c.runChecked(SampleLifetime, max(0, offset), 20*time.Millisecond)
	}
}

func TestStartIgnoresSilentNodesWithoutReplicas(t *testing.T) {
	c := newTestCluster(t, 1, 7)
	c.membership.HasReplica = func(node platform.NodeID) bool { return node <= 3 }
	c.startNodes(0, 3)
	c.RunFor(SampleLifetime - pollInterval/10)
	c.checkKnown(false)
	c.runChecked(time.Second, 0, 20*time.Millisecond)
	c.checkKnown(true)
}

// StartDelay is part of the wait for the silent nodes, and does not follow it.
func TestUndecidedStartWaitsOnceForSilentNodesWithoutReplicas(t *testing.T) {
	c := newTestCluster(t, 1, 4)
	c.membership.HasReplica = func(node platform.NodeID) bool { return node <= 3 }
	c.jumpClocks(1, time.Hour)
	c.startNodes(0, 2)
	c.RunFor(SampleLifetime - pollInterval/10)
	c.checkKnown(false)
	c.RunFor(pollInterval / 4)
	c.checkKnown(true)
	c.checkBounds(0, time.Hour)
}

func TestNewClusterWaitsForExpectedNodes(t *testing.T) {
	c := newTestCluster(t, 1, 2)
	c.membership.ExpectedCount = 5
	c.startNodes(0, 2)
	c.RunFor(time.Minute)
	c.checkKnown(false)
}

func TestSuspendedServerDoesNotSetOthersBack(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	suspendedTime := c.startNode(0)
	c.startNodes(1, 5)
	c.RunFor(3 * time.Second)
	c.nodes[0].Pause()
	c.RunFor(2 * time.Second)
	*suspendedTime = 2 * time.Second
	c.nodes[0].Resume()
	server := c.clocks[0]
	c.clocks[0] = nil
	c.runChecked(3*time.Second, 0, MaxError)
	c.clocks[0] = server
	c.runChecked(time.Second, 0, 20*time.Millisecond)
}

func TestEachNodeExchangesTwoFramesPerSecond(t *testing.T) {
	const nodeCount, secondCount = 1000, 10
	c := newTestCluster(t, 1, nodeCount)
	c.startNodes(0, nodeCount)
	c.RunFor(10 * time.Second)
	c.frameCount = 0
	if c.RunFor(secondCount * time.Second); c.frameCount > 2*nodeCount*secondCount {
		t.Fatalf("%d nodes sent %d frames in %d s, expected at most 2 per node and second", nodeCount, c.frameCount, secondCount)
	}
}
