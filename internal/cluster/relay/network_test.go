package relay_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/relay"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// The corners of a rectangle in gridShape.
const sourceID, relayID, detourID, destinationID platform.NodeID = 1, 4, 2, 5

var (
	// gridShape has 8 columns, and an incomplete last row in each rack.
	gridShape   = clusterShape{nodeCount: 61, machineCount: 61, maxDirectCount: relay.DefaultMaxDirectCount}
	faultShapes = []clusterShape{
		gridShape,
		{nodeCount: 60, machineCount: 12, maxDirectCount: relay.DefaultMaxDirectCount},
		{nodeCount: 60, machineCount: 20, maxDirectCount: 4},
	}
)

func TestConnectionsOfANodeAreBounded(t *testing.T) {
	for _, testCase := range []struct{ nodeCount, machineCount, expectedCount int }{
		{nodeCount: 10, machineCount: 10, expectedCount: 9},
		{nodeCount: 100, machineCount: 100, expectedCount: 7 + 14},
		{nodeCount: 1000, machineCount: 1000, expectedCount: 31 + 32},
		{nodeCount: 1008, machineCount: 48, expectedCount: 20 + 3},
		{nodeCount: 1000, machineCount: 250, expectedCount: 3 + 18},
		{nodeCount: 960, machineCount: 3, expectedCount: 31 + 1},
	} {
		c := newTestCluster(t, 1, clusterShape{testCase.nodeCount, testCase.machineCount, relay.DefaultMaxDirectCount})
		for other := platform.NodeID(1); int(other) <= c.nodeCount; other++ {
			for node := platform.NodeID(1); node < min(other, 10); node++ {
				c.sendFrame(node, other)
				c.sendFrame(other, node)
			}
		}
		c.RunFor(5 * time.Millisecond)
		if slices.ContainsFunc(c.frames, func(frame sentFrame) bool { return frame.deliveryCount == 0 }) {
			t.Errorf("%v: a frame has not arrived after 5 hops", c.clusterShape)
		}
		if count := c.getMaxConnectionCount(); count > testCase.expectedCount {
			t.Errorf("%v: a node has %d connections, expected at most %d", c.clusterShape, count, testCase.expectedCount)
		}
	}
}

func TestTwoMachinesShareOneConnection(t *testing.T) {
	c := newTestCluster(t, 1, faultShapes[1])
	c.runTraffic(2*time.Second, nil)
	c.expectDelivery(3 * time.Millisecond)
	maps.DeleteFunc(c.connections, func(pair nodePair, _ bool) bool { return c.getMachine(pair.source) == c.getMachine(pair.destination) })
	if expectedCount := c.machineCount * (c.machineCount - 1); len(c.connections) != expectedCount {
		t.Fatalf("%d sockets between machines, expected %d", len(c.connections), expectedCount)
	}
}

func TestSmallClusterSendsNothingExtra(t *testing.T) {
	c := newTestCluster(t, 1, clusterShape{nodeCount: 12, machineCount: 3, maxDirectCount: relay.DefaultMaxDirectCount})
	c.runTraffic(time.Second, nil)
	c.expectDelivery(time.Millisecond)
	if c.EventCount() != uint64(len(c.frames)) {
		t.Fatalf("%d events, expected one for each of %d frames", c.EventCount(), len(c.frames))
	}
}

func TestRaftIsNeverRelayed(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.networks[sourceID].Send(destinationID, platform.ServiceRaft, []byte("heartbeat"))
	if len(c.connections) != 2 || !c.connections[nodePair{sourceID, destinationID}] {
		t.Fatalf("connections %v, expected only the direct one", c.connections)
	}
}

func TestFailedRelaysOnlyDelayTheFramesOfOtherNodes(t *testing.T) {
	faults := map[string]func(*testCluster, platform.NodeID){
		"kill":       func(c *testCluster, id platform.NodeID) { c.nodes[id].Kill() },
		"power loss": func(c *testCluster, id platform.NodeID) { c.nodes[id].PowerOff() },
		"pause":      func(c *testCluster, id platform.NodeID) { c.nodes[id].Pause() },
		"partition":  func(c *testCluster, id platform.NodeID) { c.Partition(id) },
		"cannot send": func(c *testCluster, id platform.NodeID) {
			for other := range c.nodes {
				c.BlockLink(id, other)
			}
		},
		"cannot receive": func(c *testCluster, id platform.NodeID) {
			for other := range c.nodes {
				c.BlockLink(other, id)
			}
		},
	}
	scopes := []struct {
		name     string
		isVictim func(id platform.NodeID, machine int) bool
		maxDelay time.Duration
		// needsDirectConnections is set if all the hops of some paths fail.
		needsDirectConnections bool
	}{
		{name: "node", isVictim: func(id platform.NodeID, _ int) bool { return id == 2 }, maxDelay: 200 * time.Millisecond},
		{name: "rack", isVictim: func(_ platform.NodeID, machine int) bool { return machine%3 == 0 }, maxDelay: 5 * time.Millisecond},
		{
			name: "quarter of each rack", isVictim: func(_ platform.NodeID, machine int) bool { return machine%4 == 0 },
			maxDelay: 1500 * time.Millisecond, needsDirectConnections: true,
		},
	}
	for _, shape := range faultShapes {
		for _, scope := range scopes {
			for name, injectFault := range faults {
				t.Run(fmt.Sprintf("%v/%s/%s", shape, scope.name, name), func(t *testing.T) {
					t.Parallel()
					c, victims := newTestCluster(t, 1, shape), map[platform.NodeID]bool{}
					for id := range c.nodes {
						if scope.isVictim(id, c.getMachine(id)) {
							victims[id] = true
						}
					}
					c.runTraffic(2*time.Second, victims)
					healthyCount := c.getMaxConnectionCount()
					for _, id := range slices.Sorted(maps.Keys(victims)) {
						injectFault(c, id)
					}
					c.runTraffic(1500*time.Millisecond, victims)
					c.recoverNodes()
					c.runTraffic(500*time.Millisecond, nil)
					c.expectDelivery(scope.maxDelay)
					if count := c.getMaxConnectionCount(); count > 3*healthyCount && !scope.needsDirectConnections {
						t.Errorf("a node has %d connections, expected at most 3 times the %d before the fault", count, healthyCount)
					}
				})
			}
		}
	}
}

// The grid has the rows [1 2], [3 4] and [5 2]. Without nodes 2 and 3, node 1 reaches node 4 through node 5, which has no other hop.
func TestRelayWhoseHopsHaveAllFailedStopsDelayingFrames(t *testing.T) {
	c := newTestCluster(t, 1, clusterShape{nodeCount: 5, machineCount: 5, maxDirectCount: 2})
	members := c.listMembers()
	for index := range members {
		members[index].Rack = members[index].Machine
	}
	for _, network := range c.networks {
		network.SetLayout(relay.NewLayout(members, c.maxDirectCount))
	}
	c.nodes[2].Pause()
	c.nodes[3].Pause()
	for range 600 {
		c.sendFrame(1, 4)
		c.RunFor(10 * time.Millisecond)
	}
	// The earlier frames wait for the timeouts of links that have never acknowledged.
	for _, frame := range c.frames[300:] {
		if frame.deliveryCount != 1 || frame.delay > 10*time.Millisecond {
			t.Fatalf("frame %+v, expected 1 delivery within 10 ms", frame)
		}
	}
}

func (c *testCluster) recoverNodes() {
	c.Heal()
	for _, id := range slices.Sorted(maps.Keys(c.nodes)) {
		if c.nodes[id].Resume(); c.nodes[id].Process() == nil {
			c.startNode(id)
		}
	}
}

// runFlow sends a frame from sourceID to destinationID at each interval.
func (c *testCluster) runFlow(duration, interval time.Duration) {
	for range duration / interval {
		c.sendFrame(sourceID, destinationID)
		c.RunFor(interval)
	}
}

// expectFirstHop checks to which node a frame from sourceID to destinationID is sent.
func (c *testCluster) expectFirstHop(expected platform.NodeID) {
	c.t.Helper()
	var hops []platform.NodeID
	c.onSend = func(pair nodePair, _ platform.Service) { hops = append(hops, pair.destination) }
	c.sendFrame(sourceID, destinationID)
	if c.onSend = nil; !slices.Equal(hops, []platform.NodeID{expected}) {
		c.t.Fatalf("the frame was sent to %v, expected node %d", hops, expected)
	}
}

func TestRecoveredRelayIsUsedAgain(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.nodes[relayID].Pause()
	c.runFlow(time.Second, 10*time.Millisecond)
	c.expectFirstHop(detourID)
	c.nodes[relayID].PowerOff()
	c.startNode(relayID)
	c.runFlow(200*time.Millisecond, 10*time.Millisecond)
	c.expectFirstHop(relayID)
}

func TestLostConnectionToARelayLosesNoFrame(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.runFlow(100*time.Millisecond, time.Millisecond)
	c.BlockLink(sourceID, relayID)
	c.runFlow(5*time.Millisecond, time.Millisecond)
	c.Heal()
	c.nodes[sourceID].Process().ReportConnectionLoss(relayID)
	c.runFlow(200*time.Millisecond, time.Millisecond)
	c.expectDelivery(10 * time.Millisecond)
}

func TestBlockedLastLinkHasADetour(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.runFlow(time.Second, 10*time.Millisecond)
	c.BlockLink(relayID, destinationID)
	c.runFlow(2*time.Second, 10*time.Millisecond)
	c.expectDelivery(320 * time.Millisecond)
}

func TestDirectConnectionIsTheLastResort(t *testing.T) {
	for name, isolated := range map[string]nodePair{"source reaches only the destination": {sourceID, destinationID}, "relay reaches only the source": {relayID, sourceID}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, gridShape)
			for other := range c.nodes {
				if other != isolated.destination {
					c.BlockLink(isolated.source, other)
				}
			}
			c.runFlow(4*time.Second, 10*time.Millisecond)
			c.expectFirstHop(destinationID)
			if hasHint := c.lossHints[nodePair{sourceID, destinationID}]; hasHint != (isolated.source == relayID) {
				t.Fatalf("loss hint %t, expected one only if the relay dropped frames", hasHint)
			}
			if c.RunFor(time.Millisecond); c.frames[len(c.frames)-1].deliveryCount != 1 {
				t.Fatal("the frame did not arrive")
			}
		})
	}
}

func TestSourceLearnsFromTheRelayThatADestinationHasExited(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.runFlow(100*time.Millisecond, 10*time.Millisecond)
	// The simulated network gives its own hint to every node that the killed one can reach.
	c.BlockLink(destinationID, sourceID)
	c.nodes[destinationID].Kill()
	if !c.RunUntil(func() bool { return c.exitHints[nodePair{sourceID, destinationID}] }, 30*time.Millisecond) {
		t.Fatal("the source got no hint about the destination")
	}
}

func TestHeavyFlowIsDirectWhileItLasts(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.runFlow(3*time.Second, time.Millisecond)
	c.expectFirstHop(relayID)
	c.runFlow(3*time.Second, 250*time.Microsecond)
	c.expectFirstHop(destinationID)
	c.runFlow(3*time.Second, time.Millisecond)
	c.expectFirstHop(relayID)
	c.expectDelivery(2 * time.Millisecond)
}

func TestNodesWithDifferentLayoutsReachEachOther(t *testing.T) {
	for _, shape := range faultShapes {
		c := newTestCluster(t, 1, shape)
		for _, member := range shape.listMembers() {
			known := shape.listMembers()[:c.drawNode()]
			known[c.Random().IntN(len(known))].IsRemoved = true
			c.networks[member.ID].SetLayout(relay.NewLayout(known, shape.maxDirectCount))
		}
		c.runTraffic(2*time.Second, nil)
		c.expectDelivery(11 * time.Millisecond)
	}
}

func TestRemovalOfANodeKeepsMostLinks(t *testing.T) {
	c := newTestCluster(t, 1, gridShape)
	c.runTraffic(3*time.Second, nil)
	socketCount, members := len(c.connections), gridShape.listMembers()
	members[1].IsRemoved = true
	for _, network := range c.networks {
		network.SetLayout(relay.NewLayout(members, gridShape.maxDirectCount))
	}
	c.runTraffic(3*time.Second, map[platform.NodeID]bool{2: true})
	if addedCount := (len(c.connections) - socketCount) / 2; addedCount > 14 {
		t.Fatalf("%d new connections, expected at most the 14 of the node that takes the free position", addedCount)
	}
}

func TestSlowNetworkRepeatsNoFrameAndAddsFewConnections(t *testing.T) {
	for seed := range uint64(3) {
		c := newTestCluster(t, seed, gridShape)
		c.SetConditions(environment.Conditions{MinDelay: 20 * time.Millisecond, MaxDelay: 150 * time.Millisecond})
		c.runTraffic(3*time.Second, nil)
		c.expectDelivery(time.Second)
		if count := c.getMaxConnectionCount(); count > 28 {
			t.Errorf("seed %d: a node has %d connections, expected at most twice the 14 of its row and column", seed, count)
		}
	}
}

func TestStalledClusterDoesNotConnectAllItsNodes(t *testing.T) {
	c := newTestCluster(t, 1, clusterShape{nodeCount: 240, machineCount: 20, maxDirectCount: relay.DefaultMaxDirectCount})
	c.SetConditions(environment.Conditions{MinDelay: 2 * time.Second, MaxDelay: 3 * time.Second})
	for range 5 {
		for range 5000 {
			if source, destination := c.drawNode(), c.drawNode(); source != destination {
				c.sendFrame(source, destination)
			}
		}
		c.RunFor(time.Second)
	}
	// The layout gives a node 13 links. In 5 s it may open 26 more, and on average as many are opened to it.
	if meanCount := len(c.connections) / c.nodeCount; meanCount > 13+2*26 {
		t.Errorf("a node has %d connections on average, expected at most 65", meanCount)
	}
	c.SetConditions(environment.Conditions{MinDelay: time.Millisecond, MaxDelay: 2 * time.Millisecond})
	c.RunFor(10 * time.Second)
	firstIndex := len(c.frames)
	c.runTraffic(time.Second, nil)
	c.RunFor(2 * time.Second)
	for _, frame := range c.frames[firstIndex:] {
		if frame.deliveryCount != 1 {
			t.Fatalf("frame %+v after the stall, expected 1 delivery", frame)
		}
	}
}

func FuzzReceiveFrame(f *testing.F) {
	f.Add([]byte{})
	f.Add(slices.Concat(make([]byte, 16), []byte{2, 3, 1, 10}, make([]byte, 9)))
	f.Add(slices.Concat(make([]byte, 16), []byte{3, 0, 1, 2}, make([]byte, 8), []byte{0xFF}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		c := newTestCluster(t, 1, clusterShape{nodeCount: 12, machineCount: 12, maxDirectCount: 2})
		for _, network := range c.networks {
			network.Handle(platform.ServiceCall, func(platform.NodeID, []byte) {})
		}
		c.nodes[1].Process().Send(2, platform.ServiceRelay, frame)
		c.RunFor(2 * time.Second)
		c.onSend = func(pair nodePair, _ platform.Service) { t.Fatalf("%+v still carries frames after 2 s", pair) }
		c.RunFor(time.Second)
	})
}
