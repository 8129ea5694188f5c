package health

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	testNodeCount                 = 6
	victimID      platform.NodeID = 4
)

type testNode struct {
	*environment.Node
	table                      *Table
	syncTime                   time.Duration
	applyQueues                []platform.Queue
	isCatchingUp               bool
	isBusy, leadsBusyShards    bool
	stealFraction, utilization float64
	changeCount                int
}

func (n *testNode) GetSyncTime() time.Duration        { return n.syncTime }
func (n *testNode) ListApplyQueues() []platform.Queue { return n.applyQueues }
func (n *testNode) IsCatchingUp() bool                { return n.isCatchingUp }
func (n *testNode) LeadsBusyShards() bool             { return n.leadsBusyShards }
func (n *testNode) GetUtilization() float64           { return n.utilization }
func (n *testNode) IsBusy() bool                      { return n.isBusy }
func (n *testNode) GetStealFraction() float64         { return n.stealFraction }

type testCluster struct {
	*environment.Environment
	t       *testing.T
	version clusterversion.Version
	nodes   []*testNode
	victim  *testNode
}

func startTestCluster(t *testing.T, seed uint64, version clusterversion.Version) *testCluster {
	c := &testCluster{Environment: environment.New(seed), t: t, version: version}
	for id := range platform.NodeID(testNodeCount) {
		c.nodes = append(c.nodes, &testNode{Node: c.AddNode(id + 1)})
		c.startNode(c.nodes[id])
	}
	c.victim = c.nodes[victimID-1]
	return c
}

func (c *testCluster) startNode(node *testNode) {
	process := node.Start()
	process.ClusterVersion().Raise(c.version, c.version)
	node.table = NewTable(Options{NodeID: node.ID(), Runtime: process, Network: process, Logger: slog.New(slog.DiscardHandler)})
	node.applyQueues = []platform.Queue{process.NewQueue("apply-hot"), process.NewQueue("apply-1"), process.NewQueue("apply-2")}
	node.table.SetPeers(slices.DeleteFunc([]platform.NodeID{1, 2, 3, 4, 5, 6}, func(id platform.NodeID) bool { return id == node.ID() }))
	node.table.HandleChange(func() { node.changeCount++ })
	node.table.Start(node)
}

// repeatPauses stops nodes for pauseTime of each period, for duration.
func (c *testCluster) repeatPauses(pauseTime, period, duration time.Duration, nodes ...*testNode) {
	for _, node := range nodes {
		for start := c.DrawDuration(0, period); start < duration; start += period {
			c.Schedule(start, node.Pause)
			c.Schedule(start+pauseTime, node.Resume)
		}
	}
}

func (c *testCluster) setVictimLinkDelay(delay time.Duration) {
	for _, node := range c.nodes {
		c.SetLinkDelay(victimID, node.ID(), delay)
	}
}

// expectSlowNodes also checks that the list has changed changeCount times on every node.
func (c *testCluster) expectSlowNodes(changeCount int, expected ...platform.NodeID) {
	c.t.Helper()
	for _, node := range c.nodes {
		if actual := node.table.ListSlowNodes(); !slices.Equal(actual, expected) || node.changeCount != changeCount {
			c.t.Fatalf("at %v, node %d lists %v as slow after %d changes, expected %v after %d", c.Now(), node.ID(), actual, node.changeCount, expected, changeCount)
		}
	}
}

func TestEveryNodeLearnsOfSlowNodeAndOfItsReturn(t *testing.T) {
	const faultDuration = 20 * time.Second
	faults := [SignalCount]func(c *testCluster){
		SchedulingDelay: func(c *testCluster) { c.repeatPauses(80*ms, 114*ms, faultDuration, c.victim) },
		SyncTime: func(c *testCluster) {
			c.victim.syncTime = 30 * ms
			c.Schedule(faultDuration, func() { c.victim.syncTime = 0 })
		},
		ApplyDelay: func(c *testCluster) { c.victim.StallQueues("apply", faultDuration) },
		RoundTripDelay: func(c *testCluster) {
			c.setVictimLinkDelay(20 * ms)
			c.Schedule(faultDuration, func() { c.setVictimLinkDelay(0) })
		},
		StealTime: func(c *testCluster) {
			for _, node := range c.nodes {
				node.stealFraction, node.isBusy = 0.1, true
			}
			c.victim.stealFraction = 0.35
			c.Schedule(faultDuration, func() { c.victim.stealFraction = 0.1 })
		},
	}
	for signal, injectFault := range faults {
		t.Run(Signal(signal).String(), func(t *testing.T) {
			for seed := range uint64(5) {
				c := startTestCluster(t, seed, clusterversion.Latest)
				c.RunFor(2 * time.Second)
				injectFault(c)
				c.RunFor(1200 * ms)
				if c.expectSlowNodes(1, victimID); c.victim.table.GetVerdict().Cause.Signal != Signal(signal) || c.nodes[0].table.IsHealthyPeer(victimID) {
					t.Fatalf("seed %d: the verdict is %+v, or the node counts as healthy", seed, c.victim.table.GetVerdict())
				}
				c.RunFor(faultDuration + minHoldTime - 2*time.Second)
				c.expectSlowNodes(1, victimID)
				c.RunFor(2 * time.Second)
				c.expectSlowNodes(2)
			}
		})
	}
}

func TestNoNodeIsSlow(t *testing.T) {
	const duration = 20 * time.Second
	for name, injectFault := range map[string]func(c *testCluster){
		"all are stopped alike": func(c *testCluster) { c.repeatPauses(80*ms, 114*ms, duration, c.nodes...) },
		"rare long pauses":      func(c *testCluster) { c.repeatPauses(time.Second, 3*time.Second, duration, c.victim) },
		"one hot shard":         func(c *testCluster) { c.victim.StallQueues("apply-hot", duration) },
		"one slow link":         func(c *testCluster) { c.SetLinkDelay(victimID, 1, 100*ms) },
		"catching up":           func(c *testCluster) { c.victim.syncTime, c.victim.isCatchingUp = time.Second, true },
		"cut off":               func(c *testCluster) { c.Partition(victimID); c.victim.syncTime = time.Second },
		"repeated frames": func(c *testCluster) {
			c.SetConditions(environment.Conditions{MaxDelay: ms, DuplicateProbability: 0.5, LongDelayProbability: 0.2, MaxLongDelay: 3 * time.Second})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, clusterversion.Latest)
			c.RunFor(2 * time.Second)
			injectFault(c)
			c.RunFor(duration)
			c.expectSlowNodes(0)
		})
	}
}

func TestDistantNodeIsNotSlow(t *testing.T) {
	c := startTestCluster(t, 1, clusterversion.Latest)
	c.setVictimLinkDelay(35 * ms)
	c.RunFor(20 * time.Second)
	c.expectSlowNodes(0)
}

func TestLastingChangeOfRouteBecomesDistance(t *testing.T) {
	c := startTestCluster(t, 1, clusterversion.Latest)
	c.RunFor(2 * time.Second)
	c.setVictimLinkDelay(15 * ms)
	c.RunFor(3 * time.Minute)
	c.expectSlowNodes(2)
}

func TestNewProcessOfSlowNodeStartsAsNormal(t *testing.T) {
	c := startTestCluster(t, 1, clusterversion.Latest)
	c.victim.syncTime = time.Second
	c.RunFor(2 * time.Second)
	c.victim.Kill()
	c.RunFor(2 * time.Second)
	if table := c.nodes[0].table; !table.IsSlow(victimID) {
		t.Fatal("a slow node counts as normal after it has become silent")
	}
	c.victim.syncTime = 0
	c.startNode(c.victim)
	if c.RunFor(time.Second); !c.nodes[0].table.IsHealthyPeer(victimID) || c.nodes[0].table.IsSlow(victimID) {
		t.Fatal("the new process does not count as healthy")
	}
}

func TestRecordedVerdictAppliesOnlyToNodesThatDoNotReport(t *testing.T) {
	c := startTestCluster(t, 1, clusterversion.Latest)
	c.RunFor(time.Second)
	for _, node := range c.nodes {
		node.table.SetRecordedSlowNodes([]platform.NodeID{victimID, testNodeCount + 1})
	}
	c.RunFor(ms)
	c.expectSlowNodes(1, testNodeCount+1)
}

// An earlier release closes a connection on which it receives an unknown service.
func TestNoReportIsSentBeforeVersion5(t *testing.T) {
	if clusterversion.Oldest >= clusterversion.Version5 {
		t.Skip("this build runs beside no release without reports")
	}
	c := startTestCluster(t, 1, clusterversion.Oldest)
	if c.RunFor(time.Second); c.nodes[0].table.IsHealthyPeer(victimID) {
		t.Fatal("a report has arrived")
	}
}

func TestMalformedReportIsRefused(t *testing.T) {
	valid := (&report{state: StateSlow, delays: Delays{1, 2, 3, 4}, stamp: time.Hour, echo: time.Minute, echoAge: time.Second}).append(nil)
	frames := [][]byte{(&report{state: StateProbation + 1}).append(nil), (&report{echoAge: -1}).append(nil)}
	// The frames of earlier releases lack the last two fields, which have one byte each here.
	earlierLength := len(valid) - 2
	for length := range valid {
		if length != earlierLength {
			frames = append(frames, valid[:length])
		}
	}
	if decoded, isValid := decodeReport(valid[:earlierLength]); !isValid || decoded.delays != (Delays{1, 2, 3, 4, maxHoldTime}) || decoded.echoAge != time.Second {
		t.Errorf("the report of an earlier release is decoded as %+v, and isValid is %t", decoded, isValid)
	}
	for _, frame := range frames {
		if decoded, isValid := decodeReport(frame); isValid {
			t.Errorf("frame %x is accepted as %+v", frame, decoded)
		}
	}
	if _, isValid := decodeReport(append(valid, 1)); !isValid {
		t.Error("a report with a further field is refused")
	}
}

func TestBusyNodeIsSlowOnlyBesidePeersWithSpareCapacity(t *testing.T) {
	for _, test := range []struct{ isVictimBusy, arePeersBusy, isSlow bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		c := startTestCluster(t, 1, clusterversion.Latest)
		for _, node := range c.nodes {
			node.isBusy = test.arePeersBusy
		}
		c.victim.isBusy = test.isVictimBusy
		c.RunFor(2 * time.Second)
		c.victim.StallQueues("apply", 5*time.Second)
		if c.RunFor(5 * time.Second); c.nodes[0].table.IsSlow(victimID) != test.isSlow {
			t.Errorf("%+v: the verdict is %+v", test, c.victim.table.GetVerdict())
		}
	}
}

func TestFollowerOfBusyShardsIsNotSlowForItsApplyDelay(t *testing.T) {
	for _, leadsBusyShards := range []bool{false, true} {
		c := startTestCluster(t, 1, clusterversion.Latest)
		c.nodes[0].leadsBusyShards = leadsBusyShards
		c.RunFor(2 * time.Second)
		c.victim.StallQueues("apply", 5*time.Second)
		if c.RunFor(5 * time.Second); c.nodes[0].table.IsSlow(victimID) == leadsBusyShards {
			t.Errorf("the verdict is %+v while leadsBusyShards of a peer is %t", c.victim.table.GetVerdict(), leadsBusyShards)
		}
	}
}
